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

## The slowest sites in round trips

Three later runs, at load averages of 240 to 270, had a p99 of 6.8, 6.7 and 7.5 s at the power loss, and 7.2, 4.7 and 8.5 s without a fault. Two overlapping runs of e540f9cc had 10.5 and 6.1 s, and 12.9 and 5.0 s.
So that load exceeds the effect of the fault. At load averages of 50 to 95, three more runs had **4.8, 4.8 and 4.6 s**, and 2.8 to 3.0 s without a fault. No change was made for them, and the target has little margin.
These are the three slowest sites of the first two of those runs:

| Mbit/s | Round trip, ms | Loss, % | Ready, s | In round trips | Without a session, s |
|--:|--:|--:|--:|--:|--:|
| 1.3 | 772 | 3.0 | 5.6 | 7.3 | 1.6 |
| 1.7 | 719 | 2.1 | 5.0 | 7.0 | 1.6 |
| 3.7 | 646 | 2.7 | 4.9 | 7.6 | 0.7 |
| 1.3 | 772 | 3.0 | 5.6 | 7.3 | 1.6 |
| 4.5 | 713 | 2.3 | 4.9 | 6.9 | 1.8 |
| 4.9 | 638 | 2.6 | 4.8 | 7.5 | 1.4 |

All had lost their session, and have a long round trip and much loss. The first table allows 4.5 s, or six round trips, without a loss. At 2.5%, only 3% of the transfers of 140 packets lose none,
and these sites needed one more round trip. Most were without a session for two round trips instead of one. Their packets were not traced. At the higher load, the slowest sites needed nine to ten round trips.

One more untried option: a site that has moved tells its new channel the rate of its link, but not its loss. That channel therefore starts with the smallest budget of repair packets.
