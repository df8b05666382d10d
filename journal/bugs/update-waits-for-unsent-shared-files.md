# An update waited for files that had never been sent

**Found by** the fault simulation, with seed 97026996.

**Symptom.** While one update waited for absent robots, an update of another repository that shared an unsent file with it waited too, for up to the holder timeout.

**Cause.** The first update's plan only measured what the absent robots might hold, and requested nothing. After a restart of the leader it counted as started, because it shared stored bundles with an earlier plan, and as running, so the second update left the file to it.

**Fix.** Such a plan counts as stopped. Others take from it only the files that it has started, and it is compared again when it runs.

**Cost.** None.

**Test.** `TestSimulatedSchedulesThatHaveFailed`.
