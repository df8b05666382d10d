# A withdrawn candidate kept running

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** If the tag's version had failed on a robot, `rollout rollback` did not stop the candidate there.

**Cause.** A rejected ready image always left the active one in place.

**Fix.** A withdrawn active image gives way to the last other image that passed or, without one, to another attempt at the rejected version. See [next-push-forgets-withdrawal](next-push-forgets-withdrawal.md).

**Cost.** That attempt.

**Test.** `TestActivationInvariantsHoldForRandomHistories`.
