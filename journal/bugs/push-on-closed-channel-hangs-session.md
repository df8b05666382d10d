# A session waited for a push on the wrong channel

**Found by** an independent model's test.

**How it showed.** Datagrams were lost for 3 s as a leader connected. Two small releases 70 s later hung its session for good, while the site was listed as in contact.

**Cause.** The client gave up its channel before any packet had arrived, and did not tell the node, which had had its reports. The node pushed both releases on it. The first made the client open another channel,
on which it then awaited the second, without a deadline.

**Fix.** A push names its channel, and the client requests the parts itself if that is not its current one. It closes every failed channel at the node. The wait ends after a minute, which covers nodes of release 4.
For leaders of release 4, the node closes a channel on which its client has waited for 10 s without a credit or a push (`TestNodeEndsAWaitForWhichItHasNothingToSend`).

**Cost.** 4 bytes for each push over UDP. Where UDP is blocked, one small request after each attempt, which is at most hourly in the end.

**Test.** `TestPushOnAReplacedChannelIsNotAwaited`.
