# A crash lost uplink counts that another node had

**Found by.** It was a documented limit.

**How it showed.** A site's uplink bytes fell by up to a minute of traffic when a node restarted after a crash.

**Cause.** The node continued from its checkpoint, and its lower count replaced the one that the other nodes had polled.

**Fix.** A node that notices a restart returns the counts of the previous process with its next poll. The restarted node adds what its checkpoint lacked.
The last second is still lost, and the last minute if no other node keeps running or that poll fails on all of them.

**Cost.** One optional field, which release 2 ignores.

**Test.** `TestRestartedNodeRecoversUplinkCountsFromAnotherNode`.
