# Peers served a robot that was revoked by name

**Found by.** An independent tester (a model), in the part "rollouts".

**How it showed.** A robot that the snapshot lacked was revoked after the restore. It returned to its LAN without a route to the registry, and
received every release.

**Cause.** Peers knew only revoked keys, and the registry learned the key only from the robot itself. A leader reports only a short ID of it.

**Fix.** The site's revocation list has the names, with the counter floors of [name-revocation-lapses](name-revocation-lapses.md), and peers refuse
earlier certificates for them.

**Cost.** One field in the list and in the identity file, and one more watch for each node. Agents of release 2 ignore it. A name that is revoked
while a node runs release 2 is not listed, because peers would refuse that node's certificates for a replacement: repeat the command after the upgrade.

**Test.** `TestPeersExcludeRobotThatIsRevokedByName`.
