# Two failed nodes of different zones took both connections of a site

**Found by** a review of the manual's promises.

**How it showed.** Five core nodes outlast the silent failure of any two. A site with its session on one and its only standby connection on the other got no alert, and the next release up to 90 s late.

**Cause.** With zones, nodes asked for one standby connection, which covers the loss of a zone only.

**Fix.** A core node asks for as many as a minority has nodes, up to two, as it does without zones.

**Test.** `TestStandbyCountFollowsTheToleratedFailures`.

**Cost.** A third connection for each site of five or more core nodes with zones, and about 3 KB an hour.

**The remainder.** An edge with a zone asks for two only until its sessions number a sixteenth of its connection limit (`TestSiteBehindEdgesWithZonesKeepsAConnectionWithoutTwoEdges`). Nothing but a connection reaches a site behind a NAT, and a third for every site would raise the 100,000 connections of 50,000 sites to 150,000.
The 14 edges that remain of 21 without one zone hold 122,500 in the measured deployment, so the zone's loss would lock sites out. The README lists this.
