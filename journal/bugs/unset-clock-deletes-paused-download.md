# A corrected clock deleted a paused download

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** Segments with modification times in 1970 were deleted after a restart, and 13.6 MB crossed the uplink again.

**Cause.** A restarted agent takes a plan's age from those times, and deletes the plan after 30 days.

**Fix.** An age above 60 days counts as unknown, and restarts. A fixed earliest date would miss the clocks that start at the build date of their system.

**Cost.** A plan of a robot that has finished no update for that long stays for 30 more days. A clock that was 30 to 60 days behind cannot be told from time that has passed.

**The remainder.** A clock that was 30 to 60 days behind still expired the plan. Its age is now the agent's uptime, saved every hour, and a counter orders the plans.

**Test.** `TestPlanExpiresByUptimeWhateverTheClockSays`.
