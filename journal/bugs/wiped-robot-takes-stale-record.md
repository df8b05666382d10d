# A wiped robot took its site's earlier record

**Found by** an independent model's test of the takeover of pins.

**How it showed.** A pinned robot was wiped and enrolled while its leader's uplink stalled. It activated the tag's version, and its pinned one only later.

**Cause.** The enrollment moved the pin in a new record, but the empty store accepted the earlier one from a peer, which names only the former key.

**Fix.** The enrollment has the sequence of each tag that pins or selects the robot, and the robot ignores relayed and imported records below it.
A bound for every enrollment and tag was rejected: a new robot could then not start from an earlier archive or from a site without an uplink.

**Cost.** Such a robot has no version of that tag until it or its leader reaches the registry. Nodes and agents of earlier releases ignore the bound.

**Test.** `TestMinSequenceOfAWipedRobotExcludesTheRecordsOfItsFormerKey` and `TestWipedRobotIgnoresRelayedRecordsThatPrecedeItsTakeover`.
