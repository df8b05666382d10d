# A crash lost uplink counts that another node had

**Found by.** It was a documented limit.

**How it showed.** A site's uplink bytes fell by up to a minute of traffic when a node restarted after a crash.

**Cause.** The node continued from its checkpoint, and its lower count replaced the one that the other nodes had polled.

**Fix.** A node that notices a restart returns the counts of the previous process with its next poll. The restarted node adds what its checkpoint lacked.

That still lost a minute if no other node kept running. So each second, a node also saves the sites with 1 MiB of unsaved traffic, in one record of only those sites. Writing their whole shards would
cost up to 800 KB a second at 12,500 sites.

**Open.** The last second and under 1 MiB for each site can be lost. An exact count needs a commit before every response, including those of idle sites.

**Cost.** One optional field, which release 2 ignores. While sites download, up to one more commit a second on each node, of about 100 bytes for each MiB served. Release 2 reads these records as shards.

**Test.** `TestRestartedNodeRecoversUplinkCountsFromAnotherNode`, `TestCrashOfTheOnlyNodeKeepsTheUplinkCountsOfADownload`. `TestKnownIssueCrashOfTheOnlyNodeLosesSmallUplinkCounts` shows what remains.
