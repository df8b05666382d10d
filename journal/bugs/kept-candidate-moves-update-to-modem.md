# A kept candidate made the leader yield, and the next update crossed the modem

**Found by** an independent model's test.

**Symptom.** A leader with a small disk deleted the plan of a rolled-back candidate, had enough space, and still yielded. 11.4 MB crossed a metered uplink.

**Cause.** An action that lacked space published a disk failure whether or not its eviction had ended the shortage. [Keeping those plans](second-candidate-repeats-download.md) made that common.

**Fix.** No failure is published if a plan was evicted since the action began, and the downloads now fit. The leader retries after its usual backoff.
Counting only the action's own evictions would not do: several descriptor requests fail at once, and only the first finds a plan to delete.

**Cost.** The status shows the shortage for up to a second.

**Test.** `TestLeaderKeepsTheLeaseIfAnEvictionFreesEnoughSpace`.
