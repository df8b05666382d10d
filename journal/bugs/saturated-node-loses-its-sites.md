# A saturated node was reported as failed, and lost its sites

**Found by** a run with 20,000 sites: 2,700 sessions restarted between 10 and 30 s after a core node was killed, and those sites were last.

**How it showed.** With three edges on one core and no fault, 827 to 1,177 of 1,600 sites reconnected during a release of 200 KB. Nearly all had closed their own connection
because "another node has reported the failure of this one". That run's logs are gone, but its 2,700 are about the sites of one edge, and its slowest edge had half of its CPU time.

**Cause.** A node that missed a ping for 1 s counted as failed. In a saturated Go process, a request from the network waits behind every runnable goroutine, on either side.
A download over UDP is no call on the connection, so its site counted as idle, moved at once, and abandoned its channel. The handshakes then saturated the other edges.

**Fix.** Nodes stream heartbeats to each other from a timer, whose goroutine runs next. A late ping is a failure only without a heartbeat for 1 s, or after 15 s.
The receiver reads their age from its kernel. An edge's polls of core nodes use the same evidence. The agents of earlier releases need no change.

**Test.** `TestLatePingIsAFailureOnlyWithoutHeartbeats`. In the run above, 0 and 53 sites then reconnected, and p99 fell from 17 and 22 s to 11 s.

**Cost.** Four messages a second from each node to each other, on a route that needs no token and accepts 512 streams. A node of release 4 sends none, and is judged as before.
