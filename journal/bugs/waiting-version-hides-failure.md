# A waiting version hid the failure of the active one

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** With `--manual-activation`, the failure left both statuses as soon as a later version was ready.

**Cause.** A status had one failure, which described the ready version.

**Fix.** The active image's failure has a field of its own. It is shown in the reason, and does not count against the waiting version, which may be its fix.

**Cost.** One optional field in reports.

**Test.** `TestWaitingVersionDoesNotHideAFailure`.
