# A release as a node loses power

## Problem

200 KB to 300 sites had a p99 of 7.6 to 11.6 s when one of three nodes lost power. The target is 5 s. `BenchmarkReleaseAtPowerLoss` now repeats that case, and the events of its slowest sites were traced.

## Where the time goes

A site of the failed node, with a round trip of 750 ms and no loss:

| Step | Seconds |
|---|--:|
| Another node's ping times out | 1.15 |
| Its alert arrives | 0.4 |
| A new session returns the tag and the plan | 0.8 |
| A credit's round trip, and 200 KB at the 1 Mbit/s of an unverified link | 2.2 |

That is 4.5 s. Nearly every slower site had lost **a packet of TCP**: the alert, the session's request or answer, the tag or the plan. Each cost 1.1 to 2.6 s, because nothing followed it, and TCP waits two
round trips before it probes. An election took 0.6 to 0.8 s, and ended before the first site had moved. The earlier figures were mostly the machine's load: at a load average of 210, the same benchmark gave 9 to 10 s.

## Changes

| Change | Gain in the traces | Cost |
|---|---|---|
| A small packet follows each tag, plan and alert after a fifth of a round trip | A lost alert arrives about 1.1 s late instead of 1.3 to 1.6 s. Not measured by itself | About 140 bytes for each update and alert, estimated |
| A ping fails after 0.5 s and three round trips, if the peer's kernel has acknowledged no retransmission and a majority answers | Sessions end after 0.9-1.3 s instead of 1.5 s | Three consecutive lost packets between nodes move the idle sites of one, at most once in 10 minutes |

A shorter timeout for every ping was rejected. A node that is busy with a release would lose its sessions just then, and its kernel tells it from one without power.

[The results](../docs/benchmarks/fleets.md#a-release-as-a-node-loses-power) show a gain of 0.7 to 1.4 s in the three pairs of runs at the lowest load, and none in the six others. They need a run on an idle machine.

## Not done

- **A standing credit of 224 KiB** saves a round trip for every site, which is about what is missing. It raises the bytes that [concurrent updates may share](datagram-channel.md), unless a pull first waits for the pushed plan.
- **Session messages on the datagram channel** would make a loss free, but a site that has just moved has no channel yet.
- **Opening the next session at the first suspicion** would overlap its round trip with the detection. The leader would have to run two sessions.

One site in one run, on a working node and with 0.1% loss, needed 12 s after it had its plan. The cause is unknown; the load average was about 130.
