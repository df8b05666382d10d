# Layer flattening over an inode model

## Problem

A map from path to tar header is not enough to flatten layers. A hardlink header names a path, so if a later layer
replaces that path, the link's other names get the wrong content. go-containerregistry's `mutate.Extract` has been
reported to do this. Unpacking to disk is exact, but needs root and as much space as the image.

## Decision

Apply layer listings to an in-memory tree whose nodes point to inodes. `umoci unpack` is the reference. Each node
records the last layer that wrote it, so a whiteout spares its own layer in any order. Inode identity is not the address
of a listing entry, because one cached listing can occur twice in an image.

## Evidence

- A property test draws up to 4 layers over 4 names, so that paths collide. Of 2,238 stacks, umoci 0.4.7 refused 238;
  the other 2,000 gave equal trees (`go test ./internal/ociimage -run Umoci -rapid.checks 2000`). Directory mtimes that
  umoci leaves at the current time are not compared.
- `build-20` of the 1.2 GB corpus has 21,822 entries, and none differs from umoci's result.
- `BenchmarkFlatten` takes 0.6 s for 180,000 files and 5.3 s for 1.8 million, on a loaded machine.

## Choices where unpackers differ

- umoci gives an implicit parent the current time. Wisp uses mtime 0, because the version digest must be reproducible.
- umoci drops an xattr with an empty PAX value, `security.selinux` and `trusted.overlay.opaque`. Wisp does too.
- A file in the position of a parent becomes a directory, as in umoci 0.6.0.
- Old GNU sparse members and PAX global headers are accepted, since GNU tar and `git archive` write them.

## containerd and podman replace umoci

umoci unpacks all layers into one directory. The runtimes that users test with unpack each layer by itself and merge with overlayfs, so
`Flatten` now does that. The differential test compares each attribute on which both runtimes agree. What it found beyond the two known
faults (the root's mode, and paths through a lower layer's symlink):

- Both apply a hardlink's header to the inode. Listings now keep it, so their format version rose.
- An opaque marker in the root hides nothing, a whiteout creates its parent, and a directory after its own whiteout still merges.
- An implicit directory gets its parent's group, but not the setgid bit. Two guesses about when it is inherited failed at seeds 44 and 138.

Two agreements are deliberately not copied: link counts that include hidden names, and default ACLs that files inherit during unpacking.

A path of 2,000 implicit directories costs 4 MB as manifest entries, so four 11 KB pushes took more than 4 GiB. Sharing the path strings would
have helped only the first copy, since every load of the manifest expands them again. The limits now grow with the number of members, and
those pushes are refused at a node peak of 151 MiB.
