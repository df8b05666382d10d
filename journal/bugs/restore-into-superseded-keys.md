# A restore with earlier directories or secrets reached no robot

**Found by.** An independent model's test.

**How it showed.** After a restore onto standby machines, an operator restored to the original node directories. Restore and confirmation succeeded, and no robot got another release.
A third restore from the first copy of the secrets did the same. Release 4 passes both.

**Cause.** A regression of df779d95, with which a confirmation [ended the old machines' keys](keys-that-only-a-rotation-ends.md). The last restore's nodes had such keys, which robots refuse for good.

**Fix.** That commit is reverted. A failback and a stolen old machine present the same key to a robot, so it accepts both or neither.

| Rejected | Why |
|---|---|
| The restore clears the mark of its own nodes' keys | Robots must ignore that, or the old machine could clear its own |
| The nodes take other keys | Their directories have none; that needs the offline secrets |
| The restore refuses such nodes | It ends a documented recovery during an outage, and misses snapshots from before the first confirmation, where only robots know |

**Cost.** The old machines can sign tags again, until they are erased or the keys are rotated. That needs a thief, and the regression needed only the manual.

**Test.** `TestRobotFollowsARestoreWithTheSecretsOfTheFirstCluster`.
