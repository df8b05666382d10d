# Sessions stayed for 3 s on a core node that their edge knew to have failed

**Found by** a run on one machine in which a zone's interfaces were disconnected.

**How it showed.** The edges declared both core nodes of the zone failed after 2 s. The sessions of one ended then, and the 125 of the other after 5 s, which is the timeout of HTTP/2's pings.

**Cause.** The edge only canceled each stream. HTTP/2 ends a canceled stream's response after it has written the reset, and a write to a silent node blocks once the send buffer is full.
That is from the library's source and the timing; the buffer was not inspected.

**Fix.** The edge closes its connections to a node that has failed.

**Test.** `TestFailureOfACoreNodeEndsItsBlockedWrites`.

**Cost.** New handshakes when the node returns.
