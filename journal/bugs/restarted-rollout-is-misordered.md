# A return withdrew nothing after a restarted rollout, or at an unpin

**Found by** an independent tester (a model), who tested [the rule for withdrawals](pin-return-withdraws-nothing.md). It covers two finds: restarted-rollout-is-misordered, a regression
of that rule, and unpin-to-candidate-withdraws-nothing.

**Symptom.** A push of v2 ended the rollout of a bad build, which was later started again and completed. Pinning v2 did not withdraw it. Nor did an unpin that returned a site
from a bad build to its candidate. One failed health check then started the bad build again.

**Cause.** The site had first got the bad build before v2, so it counted as older. Any move to a candidate counted as a rollout's.

**Fix.** Between two versions that the tag has named, its order applies. An unpin is no rollout.

**A third case.** The same tester saw a second rollback withdraw a version that the first had left at a pinned site. A rollback now passes no other version of the tag, as before the rule.

**Cost.** None.

**Test.** `TestRecordListsTheVersionsWithdrawnFromItsSite`, `TestStateAgreesWithTheModelForRandomHistories`.
