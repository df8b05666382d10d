# A slow node made leaders yield

**Found by** a run with 800 emulated sites, in which 6 leaders yielded during a release of 5 MB without any fault.

**Symptom.** `robot ... needs more than 20s for one download window`. Each yield cost the registry a session, lease writes and the review of a plan.

**Cause.** A leader could not tell its own slow radio from a node that sends slowly.

**Fix.** Over UDP, the node marks the packets that it sends while it leaves the path unused. A measurement in which those carried over half of the bytes starts again, unless the window was waiting for the site's holders.

**Cost.** A leader whose CPU is too starved to issue credits looks the same, and keeps the lease. TCP has no such mark, so a slow node still costs those sites two yields an hour.

**Test.** `TestSimulatedSlowLeaderYieldsWithoutRepeatingBytes`. The run was not repeated for this fix.
