# A command of release 2 dropped a withdrawal

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** With a self-updated agent, the installed `wisp activate` followed a rollback, and one failed hook restarted the canary.

**Cause.** Only an activation replaced the fallback, and release 2 drops unknown fields of the state file.

**Fix.** The store reads the list from the signed record, which release 2 keeps, and checks it when it selects a fallback. See [next-push-forgets-withdrawal](next-push-forgets-withdrawal.md).

**Cost.** Release 2 still drops the list of images that passed, so a robot may keep a failing image where it could have returned to one that passed before the withdrawn one.

**Test.** `TestActivationInvariantsHoldForRandomHistories`, in which only the signed record has the list.

**Closed.** Release 2 [no longer runs beside the current release](../removals.md). The code and tests for that are removed.
