# CRI started the new files with the previous config

**Found by** an independent tester (a model), testing one robot.

**Symptom.** With syncs of 10 ms or more, a container that `--on-activate` created through CRI had the files of v2 and the environment of v1.

**Cause.** CRI takes the config from its cache and the snapshot from the record. The cache follows a moved record only after two more transactions.

**Fix.** Under CRI, the agent deletes the record, waits until the cache has dropped it, and then writes the new one. `--on-activate` waits until CRI lists the new image.
Delaying only the hook would leave the mix to a kubelet's starts.

**Cost.** A start during the move finds no image, and a kubelet repeats it. An image that CRI refuses stays "waiting", with that reason. The agent links CRI's API.

If the agent is killed between the deletion and the write, its next start writes the record. Until then containerd starts no image of it in any case.

**Tests.** `TestCRINeverListsAnotherImageThanTheRecord`, `TestMoveThatWasKilledAfterTheDeletionIsFinished`.
