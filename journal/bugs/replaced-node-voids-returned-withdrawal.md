# Replacing the lost nodes voided a returned withdrawal

**Found by** an independent model's test.

**How it showed.** After a forced quorum and `cluster replace`, the registry refused the record with the lost rollback. Another robot then fell back to the withdrawn version.

**Cause.** Each lost write was signed by a node that the procedure revokes, and the route that needs no token accepts only current keys.

**Fix.** The robot repeats a refused record in a signed renewal. The registry accepts a revoked node's record from an enrolled robot that may read the repository.
Accepting it without that proof would let a stolen node remove every robot's fallback.

**Cost.** One more renewal for each such record. An agent of release 4 does not send it. Nor does one that learns of the removal from a peer and restarts before it reaches the registry, because it discards the record.

**Test.** `TestOnlyARobotCanReturnTheWithdrawalOfARemovedNode`.
