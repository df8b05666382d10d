# `wisp activate` started a withdrawn version

**Found by** an independent tester (a model), testing sites.

**Symptom.** With `--manual-activation`, a canary was ready but not active. The robot was off during its rollback and the next push. While it downloaded that build, `wisp activate` started the canary.

**Cause.** Only the automatic selection tested whether the ready image is withdrawn.

**Fix.** Both use one test. The command fails and names the version to wait for, unless the withdrawn one is already active.

**Cost.** None.

**Test.** `TestManualActivationRefusesAWithdrawnVersion`.
