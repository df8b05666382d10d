# A mount on a full disk lost its files

**Found by** an independent tester (a model), testing robots.

**Symptom.** A mount that was made on a full disk, in a private mount namespace, became a mix of two versions after the next update. So did one made with another `/run`
or another path of the data directory than the agent's, which was suspected by reading and then reproduced.

**Cause.** The agent tests the lock of an overlay's work directory. That was on a tmpfs which only the mount's namespace had, so the mount seemed to have ended.
In the other two cases the agent did not see the instance at all.

**Fix.** The work directory that is tested is in `/run` itself. Writes still go to a tmpfs of their own, so that they cannot fill `/run`: an empty overlay with that
work directory is the mount's lowest layer. For mounts of release 2, and if `/run` cannot hold a layer, the mount tables of all processes decide.

For another `/run` or path, a hardlink in the store directory names the instance; it needs no inode or block. Only a process that sees the instance's
directory, or any after a reboot, removes it. `wisp run` also keeps its pin until the container ends.

**Cost.** A mount whose private `/run` vanishes without `wisp unmount` keeps its image until the next boot. A read-only disk refuses the hardlink, so `wisp mount`
leaves a process that holds the pin and retries it. If that is killed, [the mount table names the image](killed-pin-holder-loses-image.md).

**Test.** `TestMountOnFullDiskKeepsItsImageFromOtherNamespaces`, `TestMountOnReadOnlyDiskKeepsItsImageFromAnotherRunDirectory`.
