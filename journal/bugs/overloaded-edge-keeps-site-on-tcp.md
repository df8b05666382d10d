# A slow node moved its sites to TCP for an hour

**Found by** a tester, and in a run with 20,000 sites.

**How it showed.** After an edge had lacked CPU time for 30 s, its sites stayed on TCP with the reason "UDP is slower than TCP", which doubled its load.

**Cause.** Any steady rate below 90 KB/s started a trial of TCP, and the trial compared TCP with a rate from 16 s earlier. A channel that its node closed or refused for a reason of its own also counted as a failure of UDP.

**Fix.** The node marks the packets that it has delayed itself, and a period with mostly such packets starts no trial. A minute after TCP has won, a long download measures UDP once more, which also covers earlier nodes and a path that has recovered.
A channel that a node closes or refuses while the path works is opened again after 2 s. Under overload, [channels send in turns](../edge-overload.md), which keeps most agents of release 4 on UDP too.

**Cost.** Where a carrier does throttle UDP, a long download is slow for 8 s more, once in six hours.

**Test.** `TestTrialKeepsTCPOnlyIfUDPIsThrottled`, `TestOnlyALateNodeMarksItsPacketsAsLimited`, `TestClientLearnsWhetherItsPathHasClosedTheChannel` and `TestChannelThatItsNodeClosesIsNoFailureOfUDP`.
