# A long copy of bases moved an update to the modem

**Found by** an independent model's test, before any release had the bug.

**Symptom.** A leader with an unmetered uplink copied 110 MB of bases over 10 Mbit/s. After a minute it yielded, and 9.4 of the update's 10 MB crossed the modem, against none with release 4.
A leader with the site's only uplink yielded too, got the lease back, and restarted the copy.

**Cause.** The [fix for leaders without bases](leader-without-bases-stalls-site.md) treated that wait as a slow download, and any healthy peer as a faster leader.

**Fix.** The leader no longer yields for that wait. Excluding unmetered leaders would not cover the second case: followers test their uplinks only while the leader is disconnected, so it cannot tell whether any has one.

**Cost.** As in release 4, an update waited for the whole copy, until [followers tested their uplinks for it](leader-without-bases-stalls-site.md).

**Test.** `TestSimulatedLeaderWithTheOnlyUplinkKeepsTheLeaseDuringALongCopyOfBases`, `TestLeaderYieldsDuringItsCopyOnlyToASuitableHolderOfTheBases`.
