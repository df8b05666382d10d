# A sealed store started a rewritten file

**Found by** the developer of [the seal](../immutable-objects.md), who changed a test to match. A review of changed tests (by a model) listed it as a bug.

**Symptom.** After `chattr -i` and a write to a stored file, containers started with the wrong content until the agent noticed or the robot rebooted.

**Cause.** A start trusted the seal, which covers only the store's directories. Clearing the flag and writing change only the file's own inode.

**Fix.** Every start compares the inode of each file of its image with its fingerprint. Nothing cheaper exists without a running process: Linux records such a write
in no other inode. Asking the agent would leave the bug whenever that is stopped.

**Cost.** Every start takes as long as one in an unsealed store did: at 180,000 files, 0.63 s instead of 0.18 s, and 1.68 s instead of 0.35 s with cold caches.
The snapshotter pays that for each of containerd's requests for a container's mounts, so one `ctr run` takes 1.8 s instead of 0.2 s. Updates are unchanged.
An independent tester (a model) found that ten concurrent starts took 16 s. Requests that are waiting when a check begins now share it
(`TestOnlyWaitingRequestsShareAVerification`): 3.7 s on 4 cores, and 5.2 to 7.2 s with a fault run on the same cores.

**Tests.** `TestSealedStoreRefusesImageWithRewrittenObject`. `TestContainerdRefusesCorruptImageUntilRepaired` corrupts the file in place again, and also replaces it.
