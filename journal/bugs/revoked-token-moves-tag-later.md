# A revoked token's write committed after its refusal

Found by an independent tester (a model), in the part "history".

**How it showed.** A node was paused before it committed a `tag set`. The token was revoked and the command failed. The resumed
node moved the tag. Likewise, a manifest `PUT` that began before its token expired moved the tag afterwards.

**Cause.** A token was checked only when a request arrived, and a revocation only canceled its context.

**Fix.** Every transaction of a request checks the caller's token again, and compares the revision of its record. A rewrite of a
valid token repeats the transaction. An expiry changes no record, so the first refusal of an expired token rewrites it.

**Cost.** One more comparison in each transaction, and one more read after a conflict. An upload that outlasts its token fails.

**Test.** `TestNoWriteCommitsAfterRevocationOfItsToken`, for every mutating route, and
`TestDelayedTransactionDoesNotCommitAfterItsTokenWasRefused`.
