# One failed holder of the bases used up the leader's only yield

**Found by** an independent model's test.

**Symptom.** A leader with a slow LAN link yielded to a holder of the bases with a full disk, got the lease back, and copied for 134 s beside a healthy second holder.

**Cause.** The former leader ranked first by name, and could yield only once in 10 minutes.

**Fix.** It now [ranks after the holders](successor-without-bases-idles-uplink.md). If it still gets the lease, as when they have failed before, it yields again, up to three times.

**Cost.** Each yield interrupts the copy, and costs two handshakes.

**Test.** `TestSimulatedLeaderYieldsAgainIfAHolderOfTheBasesFails`, `TestSimulatedLeaderYieldsForBasesAtMostThreeTimesInTenMinutes`.
