# A read-only disk kept a corrupt directory published

**Found by** an independent model's test.

**How it showed.** After the filesystem had become read-only, `wisp verify` reported a corrupt map, and applications kept reading it.

**Cause.** The only way to withdraw a tree was to remove its symlink.

**Fix.** If that fails, the agent uses two means that need no write.

| Option | Result |
|---|---|
| Mount `/dev/null` on the symlink | Used. It outlasts the process, but does not reach the private mounts of containers that already run |
| Deny each open in the tree with fanotify | Used. It marks inodes, so it covers every mount namespace, but ends with the process |
| Mount an empty directory on the tree | Rejected: it looks like a map without files, and hides the tree from the next agent's verification |
| Enter each container's mount namespace | Rejected: it changes other programs' namespaces, and an agent in a container does not see them |
| Publish an intact copy from a tmpfs | Rejected: it takes the files' size in memory, and reaches no running container either |

Once the disk is writable, the repair unmounts the mask and renames the symlink, which also removes the mask's copies in containers.

**Still open.** Both means need `CAP_SYS_ADMIN`; without it, the kernel offers no way to change what another process reads from a read-only filesystem. While no agent runs, only
the mount remains. Open files stay readable, as after a removal. An independent review confirmed that no fix exists for this layout; fs-verity, or a symlink in `/run` that containers mount too, would each need the operator's set-up.

**Cost.** One mount. A plain `umount` of the disk, as before an `fsck`, fails with `EBUSY`; `umount --recursive` succeeds. The mount stays, because only it outlasts the agent.

**Test.** `TestCorruptFilesAreWithheldOnAReadOnlyDisk`, `TestDiskWithAMaskedSymlinkNeedsARecursiveUnmount`, `TestKnownIssueContainerReadsCorruptFilesOfAReadOnlyDiskWithoutAnAgent`.
