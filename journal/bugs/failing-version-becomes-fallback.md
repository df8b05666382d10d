# A version that had never passed became the fallback

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** After a rollback to a version that failed on a robot, one failed hook of the next version started the broken one again.

**Cause.** The image of a rollback replaced a withdrawn fallback before it had passed.

**Fix.** Only an image that has passed replaces it. See [next-push-forgets-withdrawal](next-push-forgets-withdrawal.md).

**Cost.** As there.

**Test.** `TestActivationInvariantsHoldForRandomHistories`.
