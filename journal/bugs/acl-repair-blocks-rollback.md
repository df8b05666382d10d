# The repair of inherited ACLs blocked a rollback

**Found by** an independent tester (a model), testing robots.

**Symptom.** After an upgrade from release 2, with a default ACL on a large directory and little space, `rollout rollback` to an image that Docker still had
stalled with "insufficient disk space". So did a 1-byte update.

**Cause.** An image became ready only after [its repair](upgrade-with-default-acl-stops-updates.md), which only a robot's own rollback skipped.
The repair also rewrote files with their own access ACL, although that had replaced the inherited one.

**Fix.** If the repair does not fit, an image that the engine has becomes ready, and the repair is retried in the background. It omits files with their own access ACL.

**Cost.** Such an image keeps its inherited ACLs until there is room. A new version still needs room for the files that can have inherited an ACL:
a layer without them would give that version wrong permissions.

**Tests.** `TestImportOfRelease2BecomesReadyWithoutSpaceForItsRepair`, `TestACLRepairOmitsFilesWithTheirOwnACL`.
