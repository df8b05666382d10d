# A pair could form without a write that one of its disks had lost

**Found by** the recovery model, when the check of a witness's log was added to it.

**How it showed.** In five steps: a and b commit a write, and a acknowledges it and dies before b applies it. The disk of b loses the entry while b runs.
Then b and c form a pair without it. It was not seen on real processes.

**Cause.** A witness compared its log on disk with the index that it had applied, but a commit depends on the entries that it has logged.

**Fix.** It compares with the term and index of the last entry in Raft's memory.

**Cost.** etcd does not export that log, so it is read by reflection. If an etcd release renames the field, every test that stops a member fails.

**Test.** `TestMemberWhoseDiskLostAnUnappliedEntryIsNoWitness`, and the model's `small-witness` scenarios.
