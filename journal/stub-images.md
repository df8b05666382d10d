# Stubs in an ext4 image

**Problem.** A layer was a directory tree with one stub for each file. A stub's redirect does not fit in an ext4 inode of 256 bytes, so each took a block.
For the 12 GB image, writing them took 13 s (44 s on the eMMC throttle) and 796 MB, and ended with a `syncfs`. The first start after a boot compared every
stub: 178,000 requests, or a minute at 3,000 requests a second, however the files themselves were verified.

| Option | Result |
|---|---|
| EROFS | [Built and removed earlier](root-filesystem.md): Jetson kernels lack it |
| squashfs | JetPack 6 lacks `CONFIG_SQUASHFS_XATTR`, and a redirect is an xattr |
| `mkfs.ext4 -d` | Needs the tree that it should replace, and e2fsprogs on each robot |
| A FUSE filesystem of stubs | Every start would depend on a process |
| Own ext4 writer, inodes of 512 bytes | The prototype: 130 MB, 1.3 s |
| **The same with inodes of 256 bytes** | Chosen: about 80 MB. The start that wrote it for the 12 GB image took 1.2 s in all |

**Fitting the redirect.** The kernel lets each inode state its own `i_extra_isize`. With 12 it still has the nanoseconds of the mtime, and leaves 116 bytes:
a magic number, one entry of 32 bytes, a terminator, and the 76 bytes of `/objects/ab/HEX`, exactly. The `metacopy` xattr and the image's own xattrs go to a block,
which all inodes with equal ones share. Only the atime loses its nanoseconds.

**Blocks.** Each directory takes a block, so blocks have 1 KiB, unless a link target, a set of xattrs or a directory needs 4 KiB.
Directories above four blocks get a hash index, since a lookup would otherwise scan them. The writer has to do what `setxattr` and `chmod` do: refuse malformed capabilities and ACLs,
convert an ACL to ext4's format, and apply the mode to it. The test compares a mount with an export to a real ext4.

**No sync.** Each start checks an XXH64 of the whole file, which takes 2% of a later start's CPU time and runs beside the check of the objects. So a layer needs no sync, no marker for
each mount and no comparison of inodes. The writer waits for each MiB, so it never has more dirty. The checksum includes the layer's name, so exchanged files fail it too.

**Kept.** The thin layers, patches and bases, with their names. Release 3 and this release therefore ignore each other's trees, whose record files differ. Deleting release 3's
trees at once was considered: one of its commands would then rebuild them for 13 to 44 s at each start. They now go with their image.

**Costs.**

- *Loop devices are back.* Without them a start creates the stubs in a tmpfs, which was measured earlier at 7 to 8 s for 180,000 files. Keeping the trees as a second stored format would have kept all of their code.
- *Several filesystems.* `xino` gives them one `st_dev` by storing a filesystem's index in the highest bits of each inode number. containerd's overlay above that needs two such bits free,
  and otherwise reports several devices and logs `inode number too big`, as the prototype did on Linux 5.10. The number of bits follows from the number of filesystems, so a lower overlay gets
  7 to 13 empty tmpfs layers at the bottom, which leave the stubs' indexes in the low part. Without `xino` in the lower overlay, directories get inode numbers that collide with those of files.
- *Large xattrs* are in a layer of each instance, as before for read-only mounts. A stub image holds at most 3,700 bytes for each file, because overlayfs fails a copy-up that the writable layer's filesystem cannot store.

The pin holder stays: the verifier exists only with `--verify-on-access`.
