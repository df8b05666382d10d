# A hung engine stalled updates without a reason

**Found by** an independent tester (a model), testing clients.

**Symptom.** While dockerd was stopped with SIGSTOP, an update stayed at 100%, and no status named a reason.

**Cause.** Only a failed request became a reason, and each may take 10 minutes.

**Fix.** An update first lists the engine's images, with a timeout of 30 s. An import ends if a concurrent ping has no answer for a minute.

**Cost.** An engine whose load hangs while it answers pings is still reported only after that request's timeout.

**Test.** `TestUpdateReportsAHungEngineWithinAMinute`, `TestUpdateReportsAnEngineThatHangsDuringTheLoad`.
