# Lost packets and saturated CPUs exceed the time limits

**Found by** `scenarios/leader-takeover-lossy.toml`, and the `robot-damage` fault schedule on a loaded machine.

**Symptom.** At 800 ms and 3% loss, 7 of 96 takeovers cost 10 to 16 s. With saturated CPUs, the peers of a damaged robot miss their 15 s.

**Cause.** A takeover without loss costs [5 to 8 s](../takeover.md) at that round trip, and a packet that is lost twice on a new connection adds about 7 s.
In a late `robot-damage` run (seed 1, on 5 cores beside simulations), the lease moved in 1.8 s. The plan took 3.8 s, and encoding, transfer and decoding 11.4 s, which the damage does not affect.

**Open.** No timeout gives a fixed limit if any packet can be lost again, or if a process gets an unknown share of a CPU. The misses could only be made rarer.
A shorter probe would gain at most 0.4 s and move more leases wrongly, so nothing was changed.

The 90 s in which an idle site detects a dropped connection has a similar bound. Silence looks the same whether or not the connection works, so detection needs
[heartbeats](../idle-connections.md) of 140 bytes. One every 10 s would cost 50 KB an hour, against a target of 12. `scenarios/dropped-connection.toml` took at most 88.5 s, within the 2 minutes for convergence.

The guarantees once had both delays as exceptions. They state the promises again, and the README lists the delays.

**Test.** `TestKnownIssueLostPacketsDelayATakeover` and `TestKnownIssueStarvedPeerIsLateToReplaceADamagedLeader`. They simulate the loss as an outage of the successor, and the saturation as repeated pauses.
`TestKnownIssueIdleSessionIsLateToDetectADroppedConnection` shows the 90 s.
