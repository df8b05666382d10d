# A direct pull updated the other robots of a pinned site

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A pinned site had no uplink, and the tag moved. On one robot, `wisp pull` ran with a pull token while the agent was stopped.
The agent then relayed the record, and an untouched robot installed and activated the new version.

**Cause.** A record without an override did not say for whom it was read. A robot could not tell "your pin has ended" from "this is what
other sites get", and accepted any higher sequence. The direct command also had no site, so it discarded the stored override of every tag.

**Fix.**

- The registry signs the caller's site into the record (`Recipient`). An override is replaced only by a record that names the robot's site, or
  that the robot read itself. The latter covers nodes of release 2, which sign no recipient.
- A robot whose override excludes a later record reads the tag through its leader. Without that, a leader that got the current sequence from an
  archive would hide an unpin from its followers, because the registry sends only higher sequences. Letting the leader request such records again was
  rejected: a leader of release 2 would not, and a request without the known record disables the detection of lost writes.
- A direct command in an enrolled data directory keeps the site's records, and reads tags with the robot's token. It therefore pulls the site's version,
  even if the robot had not seen the pin. If that token may not read the tag, the command's token is used.

A signed list of excluded sites was rejected, because it shows every robot the names of other sites.

**Cost.** A site's record grows by the site's name and 2 bytes. The field is never stored in the registry, and earlier agents ignore it.

**Tests.** `TestDirectPullKeepsThePinOfAnEnrolledRobot`; `TestUnpinReachesRobotWhoseLeaderHasTheRecordOfAnArchive` guards the second point.
