# A download waited without end on a node that sent no content

**Found by** the analysis of a [hung cache disk](hung-edge-disk-stalls-sites.md).

**How it showed.** The robots stayed at 0% with no stall reason, and did not try the healthy edge.

**Cause.** Both watchdogs count packets, and the node answered pings.

**Fix.** A credit fails if its client has received no content for a minute, and the next one dials another node. Bytes count, not whole segments.
A wait for a turn over UDP, after the answer `overloaded`, or for the robot's own disk does not count. The timeout doubles until a segment arrives, so a part that takes long to compute is still received.

**Cost.** A node that needs over a minute for a part costs each waiting site a new connection and session, at most four times in 15 minutes.

**Test.** `TestDownloadLeavesANodeThatAnswersButSendsNoContent`, `TestSlowReceiverIsNoStallOfTheNode`.
