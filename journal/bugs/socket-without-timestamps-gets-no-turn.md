# A download stalled on a lossy path without TCP timestamps

**How it showed.** With `net.ipv4.tcp_timestamps=0` on the node, 9 of 15 sites at 3 or 10% loss were unfinished after 300 s.

**Cause.** The pacer gave no turn to a socket whose `tcpi_backoff` was set. Linux resets that counter when it measures a round trip, and without
timestamps the acknowledgment of a retransmission is no measurement. Only new data could reset it, and the socket was allowed none.

**Fix.** A socket is unresponsive only while it also has unacknowledged packets. All 15 sites then finished in 33 to 64 s. On another emulator at 10% loss, 2 of 3 runs stalled before, and 3 of 3 finished within 60 s after.

**Test.** `TestSocketGetsATurnOnceItsRetransmissionsAreAcknowledged`.
