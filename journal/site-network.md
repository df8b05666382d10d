# Membership and data exchange on a site's LAN

## Problem

A failed leader must be noticed in about 1.5 s, yet 30 idle robots on Wi-Fi must cost little. The leader may run
only 1 MiB ahead of another robot's disk, so replication latency limits the download rate. An empty robot must fill at
80% of the LAN's rate, whatever its slowest peer does.

## Method

All agents ran in one process, on a 32-core machine that other work kept at a load average of 20 to 65. "Shaped" is a
network namespace in which all agents share one 100 Mbit/s (12.5 MB/s) queue, as on Wi-Fi, without radio loss:

    go test -c -o peer.test ./internal/agent/peer        # likewise ./internal/agent/transfer
    unshare -n sh -c 'ip link set lo up mtu 1500
      tc qdisc add dev lo root tbf rate 100mbit burst 64k latency 50ms
      ./peer.test -test.run none -test.bench . -test.benchtime 1x -test.count 3'

## Membership: one subscription for each ordered pair

hashicorp/memberlist was considered and not built. It encrypts with a shared key instead of each robot's certificate,
probes every member at the same rate, and counts a robot as alive when only a third robot reaches it. Replication needs
to know whom this robot reaches. A stream from each peer answers that, and also carries state without gossip delay.

The cost is quadratic, so each sender chooses its heartbeat rate and states its timeout. 30 agents, shaped, 20 s each,
counted at the interface:

| Followers' heartbeat (leader: 0.3 s) | Site's traffic | Packets/s | CPU for one agent |
|---|---|---|---|
| 1 s, for 30 s after a change | 130 KB/s | 1,870 | 0.7% of a core |
| 5 s, idle | 37 KB/s | 530 | 0.2% |

Heap and stacks were 3.2 MiB an agent. `TestPausedLeaderLeavesAndRejoins` logged 1.50 s to detect SIGSTOP and 11 ms
for SIGKILL. With 15 of 18 robots saturating the shaped LAN for 21 s, no member was removed in three runs.

Peers use HTTP/1.1, so heartbeats have their own TCP connection. HTTP/2 was not measured.

**Failure:** `mdns.Query` joins the multicast group on the interface of the default route, whichever interface it is
given. In a namespace without a default route, the agents never found each other. The query now leaves from a socket
bound to the listen address; the library still answers.

## Segments: a tree with fallback

`BenchmarkReplication`, 30 robots, shaped, three runs each. The star is the same code with `treeFanout` set to 29.

| Uplink | Topology | Copies that the leader sends | Last robot after the leader | Total |
|---|---|---|---|---|
| 2 Mbit/s, 4 MiB | star | 29 | 0.29-0.42 s | 16.8-16.9 s |
| | tree | 3.0 | 0.18-0.21 s | 16.7 s |
| 5 Mbit/s, 6 MiB | star | 22.6-23.1 | 5.6-6.6 s | 16.7-16.8 s |
| | tree | 2.9-3.1 | 6.3-6.4 s | 16.2-16.3 s |

On a shared medium the tree saves little time: 29 copies of 5 Mbit/s exceed 100 Mbit/s whoever sends them, and the
floor is 14.6 s. Only multicast would lower it. The tree is kept because it takes 90% of the load off the leader's
link and CPU. Without any shaping, the window limits two robots to 32-35 MB/s and 30 robots to 10-15 MB/s.

**Wrong guess:** the leader first counted its own disk until some peer announced the plan, because adoption takes
only milliseconds. With an unlimited uplink, 4.5 and 6.1 MiB went unreplicated in that time. Every member now counts as a
replica from the start, and the peak is 1 MiB. That needs a timeout (5 s without progress) for a member that sends
heartbeats and never syncs.

There is no bitmap on disk. Every stored byte is covered by a signature, so a restart verifies the files, and no write
has to be ordered before another. The cost is hashing the stored transfers when the agent starts.

## Files: ask without locating

A batch goes to the least busy peer, which sends what it has; the rest goes to the next peer. `BenchmarkFetchObjects`,
2,000 objects, 132 MB, in memory, shaped:

| Peers | MB/s |
|---|---|
| 3 holders | 11.8 (798 without shaping) |
| 1 holder among 29 | 11.1-11.4 |
| 3 holders and 15 robots fetching 250 objects each at once, total (a one-off test) | 11.2-11.3 |
| 1 fast, 1 at 1 Mbit/s, 1 hung: only the 10 s stall timeout | 1.9, 2.6 |
| The same, with slow requests canceled and their peer demoted | 11.8, **2.7**, 11.8 |
| The same, and a fast request ends a demotion | 11.8 in each of 18 runs |

In the bad run, congestion had also demoted the fast peer. With every peer demoted, no request had anywhere to move,
and the slow peer kept its batches. The last row therefore also looks for an alternative each second, instead of once
when the request starts.

## One scheduler

Files, plans and segments each had rules for batching, source selection and slow peers. `peer.Fetch` now has them once; a caller lists its missing items and
their sources. That removed only 41 lines, because what a caller knows about sources differs: segments are announced, files are not.

## Thirty flows on one slow channel

`scenarios/shared-wifi.toml`, 3 MB; the copies need 139 s. The machine's default congestion control was BBR, whose least window of 4 packets, times 29, exceeds the
queue of 83. Single runs, several at once on loaded machines, except the last row.

| Sender | Seconds | Uplink bytes per changed byte |
|---|--:|--:|
| BBR: 18 leaders in the first five minutes | 500 | 1.65 |
| Reno | 179-186 | 1.16-1.18 |
| BBR, paced to queue 1,000 bytes beyond 50 ms | 205 | 1.11 |
| Reno, 1,000; 1,500; 2,500 bytes | 210; 194; 185 | 1.11; 1.11; 1.12 |
| **Reno, 2,500 bytes, at least 0.7 of the delivery rate** | 184-186 | 1.12-1.13 |

Reno alone costs uplink retransmissions, probably because those packets cross the same full queue. Pacing without the lower limit cut a fill over 100 Mbps with a 300 ms queue
from 11.3 to 7.1 MB/s; with it, the fill reaches 10.9.

A 50 ms queue overflows before the delay shows congestion. Counting lost heartbeats as delay lowered its uplink ratio from 1.58 to between 1.20 and 1.37. Pacing does not react to it.

For 40 KB, sending the parts with the plan gained nothing measurable (7.5-10.0 s against 6.4-9.8). Linear retransmission timeouts on all sockets, added together with pacing, gave 4.5-7.8 s.

## Sites of hundreds of robots

Heartbeats between followers were already constant for each robot. Three things grew with the site: the leader's heartbeats, 3.3 a second to each follower; the mDNS
queries that each robot receives; and the threads of a starting agent, whose dialers each listed the network interfaces at once. The last is inferred: two runs
of 284 agents ended because no thread could be created, and a third, with those calls serialized and 8 cores instead of 22 or 28, had about 4,200 threads.

Slower heartbeats for all would delay every takeover, and removing the leader on another robot's report would let one bad link remove it everywhere. So 12 watchers keep the fast
heartbeat, and their report only makes the others probe the leader themselves.

One run of `scenarios/large-site.toml` with 80 robots instead of 250, at a load average of 130 to 380:

| Robots | 4 | 30 | 80 |
|---|--:|--:|--:|
| 10 MB update: uplink IP bytes | 10,812,356 | 10,828,747 | 10,842,461 |
| Payload bytes of a second update, in which the largest site loses its leader | 10,060,948 | 10,062,245 | 10,566,974 |
| 125 idle seconds: KB of the median robot; of the leader | 81; 197 | 137; 1,898 | 84; 1,299 |
| The same: CPU seconds | 0.39; 0.54 | 0.42; 1.59 | 0.35; 1.13 |

A site of 250 needs 62,000 connections, and on 8 busy cores it had not formed after three minutes.

## A site of 250

With 10 cores for all 284 agents, that code formed the site after 124 s, and was stopped 70 s into the first update. I suspected the concurrent handshakes. **That was wrong:** they were
3 to 7% of the profiles. The time went to three things:

| Cause | Share of a profile | Change |
|---|--:|---|
| Each dial listed the network interfaces, under the kernel's one lock | 21% at the start | Only a dial that reaches the robot itself does |
| Each arrival and each state made several goroutines sort, copy and decode all members, and the collector then scanned the stacks of all connections | 22% for one of those goroutines, and 45% for the collector | Signals are combined, members stay sorted, equal tag records and trust updates are decoded once, and buffers are reused |
| Without a leader, every state went to every robot, and each step computed a rank in the square of the size | Not profiled | Successors, and a rank in linear time |

Reading the code found a defect too. Followers' idle interval is N/2 s, but every timeout was limited to 2 minutes. So live members were suspect from 97 robots on, and removed from 240 on.

| Option | Result |
|---|---|
| A limit on concurrent handshakes | Not built, because of the profile. Dead addresses would also occupy its slots |
| A partial mesh, in which the leader relays states | Not built. It would save the 46 MB that the connections cost a robot, and the handshakes. But elections, holders and split LANs rely on each robot knowing whom it reaches |
| **A full mesh in which only the leader and 8 successors are prompt** | Chosen. Sites of up to 33 robots behave as before |

One run each, at load averages of 100 to 270. The changes of a row were not measured separately.

| Code | Site formed | Update; with a failed leader | CPU s of a robot in an update | Idle CPU s of the leader, at 250; at 30 |
|---|--:|--:|--:|--:|
| Before | 124 s | | | |
| Successors, combined signals, and only 12 robots prompt with the origin | 56 s | 66 s; 66 s | 2.53 | 2.18; 1.19 |
| Heartbeats mark their states as lazy; reused buffers | 52 s | 49 s; 53 s | 1.56 | **2.44**; 1.10 |
| The leader's idle interval is N/25 s | 47 s | 47 s; 55 s | 1.41 | 1.86; 1.04 |

The uplink bytes were within 0.1% of the site of 4 in all three, and a failed leader added 0.42 to 0.48 MB. The first idle measurements began 70 s after the update, and showed a median of 234, 245 and
311 KB against 137 to 145 at 30 robots. The last of those misses the target. That traffic is each follower's new state on its way to the 249 others. The scenario now has a second idle period, which had 84 KB.

While the site forms on saturated cores, 66 robots requested the lease before they had reached the leader, and the lease moved once. Each such request costs a handshake on the uplink.

Three sites of 48 robots then had a split LAN, a paused and a killed leader, and a silently killed one during an outage and during a split. The payload exceeded that of a site of 4 by 45 to 312 KB, and by 1.3 MB
for the two faults of the last case. A large site on a shaped LAN, and one with agents of release 3, were not run.

## Followers' states after an update

Two misses remained at 250 robots, both because followers exchange states only with their heartbeats.

**Traffic.** Each follower sends its new state to 249 others, although most of it is unchanged. A state that goes with a heartbeat is now a DEFLATE stream whose dictionary is the previous one on that subscription.
The encoder is stateless, so a subscription needs no memory for it. A subscriber asks for that, so release 3 gets plain states. The most frequent sizes at 34 real agents, with one image:

| State | Bytes | Compressed |
|---|--:|--:|
| The first with a new tag record | 588 | 231 |
| The next, with the image ready | 525 | 34 |
| Its stored segments: the first; the last | 95; 61 | 94; 19 |

That is 30 to 48% of the bytes. Applied to the 227 KB by which the median robot exceeded its idle traffic, it predicts 150 to 195 KB instead of 311, against 137 at 30 robots. **That is a projection.**
Two attempts at 280 agents did not form their site: in 3.5 minutes with about 2.5 cores of a busy machine, and in 11 minutes on 4 cores. Neither was compared with the earlier code, which had formed it on 10 cores.

Omitting the tag records that the leader publishes too was not built. A robot that joins during an election would then get none.

**Late starts.** The leader sees both a request and its only holder at once, and therefore downloads nothing, but the requester knew no source. The leader now names the requester in an update to one holder,
which sends its state at once. That is two messages. It skips requests that the leader's own image or complete plan serves, so an ordinary update sends few, and robots do not all copy from the first that finishes.
A probe of all members by each requester would have cost every update the square of the site's size.

At 34 real agents, one follower loaded an archive, and another then pulled that image, three times. It was ready after 0.8, 7.2 and 8.3 s without this change, and after 0.2 to 0.3 s with it.
My first attempt to reproduce the delay let the first follower pull the image instead. That took under 0.5 s either way, probably because the leader still stored the plan.
