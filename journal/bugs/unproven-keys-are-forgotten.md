# The guard of key changes forgot or misattributed unproven keys

**Found by** independent testers (models).

**Symptom.** After a restore with outdated keys, `keys rotate` succeeded and locked out a site if its leader was removed, or if the node with that leader's report was stopped or restarted.
It stayed refused after the robots were replaced under their names.

**Wrong guess.** These cases were thought to have ended with the support for release 2. But an agent of release 2 whose token is in the snapshot needs no renewal, and keeps its session.
A current agent whose proof is lost is in the same state.

**Cause.** The status report that ends the wait for a robot was stored, for every robot of the LAN. The claim was in one node's memory, under the leader's name.

**Fix.** The claim is a field of each reported robot's record, so one write has both. The next session that reports the robot replaces it. The claim in memory covers the time until
the first report, and applies only to the key that made it. Refusing the session until the proof arrives was rejected: it would stop the updates of robots that cannot send one.

**Cost.** A field only while a claim is unproven. A leader's false claim also applies to its followers, until another leader reports them. A node of release 3 drops the field when it writes the site's record.

**Tests.** `TestUnprovenKeysAreStoredForEachReportedRobot`, `TestReplacementRobotInheritsNoUnprovenTrustNumber`.
