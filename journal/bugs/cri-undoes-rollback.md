# CRI undid a rollback

**Found by** an independent tester (a model), testing one robot.

**Symptom.** With syncs of 400 ms, the tag started the rejected version after a rollback, also after restarts, while status named the good one.

**Cause.** CRI labels a record by writing back the target that it has read. The rollback came in between, and the agent compared only the record's labels.

**Fix.** Each poll also compares the layer of the record's manifest with the expected snapshot. A hook, and so its rollback, now [waits for CRI](cri-mixes-two-images.md).

**Cost.** None.

**Test.** `TestRecordWithAnOverwrittenTargetIsRepaired`.
