# Retention deleted the newest builds after a restore

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** Builds pushed within 10 s after a restore sorted before those pushed just before its backup.

**Cause.** Revisions order the versions of one uptime step, and start again in a restored cluster.

**Fix.** The [derived order](upgrade-retention-deletes-newest.md) puts every version that was created after the restore after all restored
ones. Unlike advancing the uptime in the restore, this also corrects clusters that are already restored.
A backup also omits the enrollments that release 1 left under former names of robots, which only revisions told from the current ones.

**Cost.** None.

**Test.** `TestVersionsAfterARestoreFollowTheRestoredOnes`, `TestRobotThatRelease1RenamedIsListedOnceAfterARestore`.
