# A removed default ACL stayed inherited without an overlay driver

**Found by** the developer of [the repair of release 2's imports](upgrade-with-default-acl-stops-updates.md).

**Symptom.** Files that release 2 had imported kept an inherited ACL if a later build had removed the directory's default ACL.

**Cause.** Only overlay drivers name their layers' directories. Otherwise the agent read the newest manifest; those of the lower layers may be collected.

**Fix.** It reads the headers of every layer in the engine's export of the image. If that fails, or the engine's temporary copy would not fit, the whole image is imported again.

**Cost.** With such a driver, one export of each image after the upgrade. Without room for that (Docker's containerd image store needs none), a new version waits for the space of a new base.

**Test.** `TestInheritedACLsAreRepairedWithoutOverlayDriver`, in which a proxy hides the directories of a real engine.
