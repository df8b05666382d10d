# A pull made a healthy self-update fail

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** The agent's restart failed a running `wisp pull`. Its repetition took the data directory, so the new agent timed out.

**Cause.** A command could not tell an agent that restarts from none.

**Fix.** The launcher holds a lock for which commands wait, and first waits for a command that is running. A command that loses its agent while a launcher runs repeats its request.

**Cost.** It needs the installed binary of this release. Commands wait for the trial of a binary that hangs.

**Test.** `TestPullOutlastsTheRestartsOfASelfUpdate`.
