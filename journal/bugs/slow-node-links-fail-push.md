# Slow links between nodes failed a push

**Found by** an independent tester (a model) of node faults.

**Symptom.** With 20 Mbit/s of egress on each node and no fault, a push of 50 MB failed with "the node does not answer pings".

**Cause.** Pings shared a connection with packs, and waited behind them in the socket's buffer for longer than their timeout of 1.5 s.

**Fix.** Reads and writes of packs use a second connection. The push then takes 42 s.

**Cost.** One more connection from each node to each other. A ping does not detect the failure of that connection alone; its HTTP/2 pings do, after 5 s.

**Test.** `TestPingDoesNotWaitBehindAPack`.
