# A key rotation voided the followers' revocations

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** After a rotation, a retirement and a restore, a follower connected first. A revoked token and robot stayed valid.

**Cause.** A follower kept the list with the old signature, because an equal list was not newer. The registry silently omitted it.

**Fix.** A follower also replaces a list with one that is not older and has the newest key's signature. The registry logs each omitted list.
A site that was off from before the rotation until after the restore has only the retired signature. Accepting that would let the thief of a
retired key revoke tokens, so those revocations return from other sites, and the tokens [cannot write](restore-readmits-revoked-token.md)
until confirmed.

**Cost.** One more write of the identity file for each rotation.

**Test.** `TestFollowerKeepsRevocationsWithTheNewestSignature`.
