# A peer moved a newly arrived robot back to an older version

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A robot with sequence 2 moved to a site whose uplink was down. It took sequence 1 from a peer, and activated that version.

**Cause.** A move deleted the tag's record and the ready image's sequence, because the new site may have an override. Any old record was then accepted.

**Fix.** The former site's record stays in the store, unused, until one of the new site replaces it. The sequence of the change that produced it is a
lower bound for relayed records and archives. The ready image keeps its sequence, unless that belongs to an override of this change: the same number
may name another version at the new site.

**Cost.** None. The state file has no new field.

**Test.** `TestMovedRobotRefusesEarlierRecordsOfPeersAndArchives`.
