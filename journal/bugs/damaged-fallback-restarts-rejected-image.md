# A rollback to a damaged image started the rejected one

**Found by** an independent tester (a model), testing clients.

**Symptom.** The fallback lacked a file. The rollback's hook ran, and containerd started the rejected version again.

**Cause.** The registration skipped damaged images, and reported success.

**Fix.** The record follows the active image even if that is damaged. The snapshotter refuses its start until the repair, as `wisp run` does. A rollback has since come to [wait for that repair](../activation-guard.md), so only damage after an activation leads here.

**Cost.** None.

**Test.** `TestContainerdNameLeavesItsVersionForADamagedOne`.
