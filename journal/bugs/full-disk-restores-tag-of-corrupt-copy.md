# A corrupt copy got its tag back after a restart on a full disk

**Found by** an independent model's test.

**How it showed.** `wisp verify` found a flipped bit in Docker's copy and removed the tag. After a restart the agent tagged that copy again, and every status was healthy.

**Cause.** The finding could not be written, and the stored record still said "intact in this mount".

**Fix.** A record's mount ID also covers a random generation in `/run/wisp-imports`. A failed write of a finding deletes it, so the next process reads the copies again. An absent tag is created only for a verified copy.

Renaming the state file needs no space, but fails on a read-only disk. A marker for damage in `/run` would be lost if that is unwritable too; without a generation, no process trusts another.

**Cost.** One more read of the copies after the upgrade, and for each process while the data disk is full or read-only, or has another `/run`.

**Test.** The rows `corrupt` of `TestStartDecision`.
