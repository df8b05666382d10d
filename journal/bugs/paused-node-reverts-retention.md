# A delayed request restored an old retention policy

Found by an independent tester (a model), in the part "history".

**How it showed.** A node was paused while it handled `retention set --keep-last 0`. The command failed over, the operator set
`--keep-last 100`, and the resumed node committed its copy of the first request. The next collection deleted versions.

**Cause.** Only tag writes had request IDs. The other routes were called idempotent, which holds only without a later write.
Compare-and-swap is no help, because a conflict reads again.

**Fix.** `client.Call` sends one ID for all attempts of a call, in a header, which earlier nodes ignore. `metadata.ApplyRequest`
records the result in the write's transaction, also if nothing changes. Enrollments and renewals instead record their last 64 IDs
for each key: pruning by time would trust robots' clocks, the response holds a secret, and a robot could fill the database. `gc`
itself has no ID, because a collection may run at any time. Its deletions, however, used policies that could have changed since
they were read; they now compare a record that every policy write rewrites.

**Cost.** One record for each such command, for 30 days, and one transaction for a renewal that changes nothing. Two new tables.
Requests from or to an earlier release stay unprotected.

**Test.** `TestDelayedDuplicateOfEveryWriteHasNoEffect` and `TestRetentionFollowsPolicyThatChangesDuringCollection`.
`TestEveryRouteIsClassifiedForDelayedRequests` fails for a new route without a case.
