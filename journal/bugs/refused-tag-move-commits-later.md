# A refused tag move committed later

Found by an independent tester (a model), in the part "leads".

**How it showed.** A push token's `tag set` was refused during an admin's rollout. Its delayed first attempt arrived after the
rollout, and moved the tag.

**Cause.** Only the refusals "not found" and "conflict" were recorded under the request ID. The platform guard and the check of a
rollout's sites ran before the ID was looked up.

**Fix.** Every refusal that a client does not retry is recorded, and those checks run while the transaction is prepared. A changed
collection generation is no refusal, and is not recorded.

**Cost.** One transaction for each such refusal.

**Test.** `TestDelayedDuplicateOfEveryWriteHasNoEffect`, in the cases with an expected refusal.
