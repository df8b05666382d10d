# A hung engine stalled updates without a reason

**Found by** an independent tester (a model), testing clients.

**Symptom.** While dockerd was stopped with SIGSTOP, an update stayed at 100%, and no status named a reason.

**Cause.** Only a failed request became a reason, and each may take 10 minutes.

**Fix.** An update first lists the engine's images, with a timeout of 30 s. An import ends if a concurrent ping has no answer for a minute.
If it answers pings, a load is reported once the engine has read nothing for 90 s, or has been unpacking for 90 s plus a second for each 2 MB. That load continues:
an engine is silent while it unpacks, so a slow one looks like a hung one, and would never finish a load that is cancelled and repeated.

**Cost.** A slower engine is reported too, until it finishes. A `wisp pull` fails with that reason.

**Test.** `TestUpdateReportsAHungEngineWithinAMinute`, `TestUpdateReportsAnEngineThatHangsDuringTheLoad`,
`TestUpdateReportsAResponsiveEngineThatReadsNoArchive`, `TestSlowLoadIsReportedAndStillFinishes`.
