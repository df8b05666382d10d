# A pushed file was trusted as a plan

**Found by** an independent tester (a model) of clients.

**Symptom.** A limited token pushed a file in the format of a stored plan, with the digest of another repository's file as its recipe, and downloaded that file as part 0.

**Cause.** Any stored object that parsed as a plan was one. Its bundle specs also reached the encoders unvalidated, from tokens of any kind.

**Fix.** `descriptor`, `segments` and `plan/compare` accept only an ID that a record of the `artifacts` table has named, for every token, before they read the object.
A MAC inside the plan was rejected, because it would change plan IDs at an upgrade or a key rotation, and so restart downloads.

**Cost.** Each node mirrors the `artifacts` table, and keeps the ID of each plan until it restarts. A node that has not yet seen a plan reads the metadata revision once.

**Test.** `TestLimitedTokenCannotTellHiddenContentFromAbsentContent`.
