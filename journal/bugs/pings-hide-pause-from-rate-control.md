# An outage before a longer route could lower the rate to 100 kbit/s

**Found by** a developer, when a change of the bursts' timing made a seeded test fail. Without that change, at least 4 of 300 other seeds did.

**How it showed.** After an outage of 0.5 s and a handover, a simulated link of 2.5 Mbit/s was measured at 0.1 to 0.5, and took 15 s to recover.

**Cause.** A measurement of the capacity stops at a pause between two packets. The replies to a silent client's reports are pings 50 ms apart, so there was no such pause, and the outage counted as transmission time.

**Fix.** Only full packets end a pause. All 300 seeds meet the test's limit.

**Cost.** Among the simulated links, the median bytes of one update beside another download rose by 0.6%, and those of two fell by 2 to 4%.

**Test.** `TestPingsDuringAnOutageDoNotLowerTheCapacity`.
