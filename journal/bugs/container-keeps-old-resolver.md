# A container did not get the host's resolver

**Found by.** An independent model's test.

**How it showed.** If the data disk filled or became read-only after the start, `/etc/resolv.conf` stayed empty. If it was a symlink into a volume, the container saw the volume's file.

**Cause.** The copy was on the data disk, and the runtime mounted it on the target of the symlink.

**Fix.** The copies are on a tmpfs in the container's mount namespace, and the symlink is removed from the writable layer first.

**Cost.** A program that reads the symlink's target directly sees the image's file. If `/etc` is itself an absolute symlink, nothing is removed.

**Test.** `TestContainerOnAReadOnlyDiskGetsANewResolver`, `TestVolumeDoesNotHideASymlinkedResolvConf`.
