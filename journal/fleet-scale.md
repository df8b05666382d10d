# Releasing to a whole fleet

Method: `docs/internals/fleet-testing.md`, on virtual machines of 8 AMD EPYC cores. Each figure is from one run.

## Connecting the machines

Only the third option was built.

1. A TCP proxy ends the connection at the shard, so the registry's BBR and pacing would not see the uplink.
2. NAT keeps TCP end to end, but the test network carries only a few hundred Mbit/s of 1,500-byte packets a machine.
3. A tunnel batches packets for up to 2 ms over one TCP connection. It carried 300 sites with CPU to spare. With 1,250
   sites on four nodes, a registry machine was about half busy while its node used one core, so the gateway and the test
   network cost about three.

Hardlinked stores share a filesystem, so every agent's `syncfs` would wait for all. Each robot instead has a loop-mounted
ext4 under an overlay of the seed.

## Rooflines of a real build

`build-3` to `build-7` changes 51 MB of files and sends 185 KB.

| Stage | Time |
|---|---|
| Uplink at 2 Mbit/s | 0.7 s, and about 2 s of round trips |
| LAN, if robots hold the bases | Under 0.1 s |
| LAN, if one robot of 15 holds them: 51 MB at 50 Mbit/s, before compression | 114 s from one source; 8 s if every link is used |
| Decoding, from `perf` on a loaded machine | 7.7 CPU s a robot, half of it in `codeMatchedByte` |
| Decoding for 30 robots on 8 cores | 29 s |

I had assumed that a core for 4 robots was enough. It is for plain transfers (65% idle), but deltas make every robot
CPU-bound. With 179 robots on 8 cores, heartbeats were missed and leases changed thousands of times. All 10,000 trees were
still correct, and the worst site received 1.6 times the median payload.

## One robot holds the bases

The first run of 2,400 robots had p50 / p99 / maximum times of 40.7 / 100.4 / 164.6 s. The plan uses the most similar
version at a site, which was often on a single robot. All others fetched its files at once, its heartbeats were lost, and
interrupted files restarted. The logs had 2,021 failed peer fetches, 27 unusable plans and 16 lost leases.

- Prefer the bases that most robots hold. Not built: it spends uplink bytes to save LAN bytes.
- Send a large file to one robot at a time and refuse the others, which then find it on the receivers. Built.

The next run had 42.4 / 53.7 / 56.9 s and none of those log messages. It also changed the emulated LAN's MTU from 65,000,
at which a queue holds only 5 to 10 packets, to 1,500, and it had the encoder changes below. The effects were not separated,
so part of the first result may have been the emulator's.
A 12 GB image [needed more](base-distribution.md).

## Serial passes after a push

The largest executable was encoded, then decoded for verification, then decoded on the robot. The verifying decoder now
follows the encoder concurrently, and files of 16 MiB or more come last in a plan. The fleet's median did not improve,
because its hosts were CPU-bound. The gain on idle robots was not measured.

## Long, fast, lossy links

A 10 MB update exceeded 1.25 times the floor by 4.6 s at the median and 27.3 s at p99, with idle hosts and registry nodes.
Single sites at 5 Mbit/s (floor 16 s) reproduce part of that:

| RTT, loss | 800 ms, 0% | 800 ms, 1% | 800 ms, 3% | 300 ms, 3% |
|---|---|---|---|---|
| Seconds | 23.8 | 29.1 | 35.9 | 21.1 |

The likely cause is the download window. It is under two bandwidth-delay products there, and each loss holds back
in-order delivery for at least one more round trip. A larger window would raise the cost of a leader's failure.
Striping a download over several connections came later; see the second run below.

## Admission control

Only uploads and encoding jobs had limits, so connections could take the file descriptors that etcd needs. With the
connection limit, 19,000 clients on two nodes with 8,192 descriptors all finished in 38 s, after 13,883 refusals. On a
machine with a load average of 167, a client that had timed out while connecting gave up instead. No node exited.

## Making the runs cheaper

The first 2,400-robot run lost its report, had no site above 22 robots, and held its machines about as long for seeding and
verification as for updates. The controller now writes its report after every step, with each host's CPU use.

| Phase | Before | Change | After |
|---|--:|---|--:|
| Seeding and agent start | 178 s, 80 shards | Pull the four images into one store and hardlink the seeds; prepare the registry before the shards exist; no status polling during enrollment | About 90 s, 104 shards |
| Verification of 30 robots | 40 to 60 s | Hash unmodified seed files once, and mount one tree a site | 5 to 7 s |

A profile of 30 robots during a plain 10 MB update gave 1.4 CPU seconds a robot in the product and 0.6 in the emulator, at a LAN MTU
of 9,000. I expected TLS and hashing to dominate. Scheduling and wake-ups did, and in a 30-robot site the largest part of the
product, the replication loop, had 11%. An idle robot there used 0.6% of a core, and 0.06% after 30 s. Nothing was changed for it.

Three hosts with 96 robots each used these CPU seconds for two 2 MB updates and one of 10 MB. Hosts differ in speed, so this is weak evidence.

| Agents | CPU seconds |
|---|---|
| `GOMAXPROCS=4` | 75, 93, 206 |
| `GOMAXPROCS=1` | 62, 55, 210 |
| `GOMAXPROCS=1`, disks in memory (used for 10,000 robots) | 44, 46, 154 |

More machines for the delta steps were considered and not used. A site cannot span machines, and the three sites of 30 robots
hold more than 1% of the fleet, so they set the p99 whatever the number of hosts. Six small sites got a host each instead.

## The second run

Commit `220076b`, with the faster codec and striped downloads. The lab changed too: 23 robots on the median host instead of 30,
larger sites, and the larger LAN MTU. The effects were not separated. Seconds over 1.25 times the floor, p50 / p99:

| Update | First run | Second run |
|---|--:|--:|
| Real build, moved by the push | 41.7 / 53.0 | 17.4 / 31.0 |
| Real build and model, promoted | 26.1 / 41.3 | 5.5 / 14.9 |
| 10 MB | 4.6 / 27.3 | -1.0 / 5.8 |
| 10 MB, a node and 10% of leaders killed | 4.1 / 27.7 | 0.9 / 12.3 |
| 10 MB, every site reconnects | lost | 5.9 / 15.6 |
| 10 MB to 10,000 robots (179, then 96 a host) | 22.1 / 91.0 | 2.0 / 16.7 |

- The push's p99 is one site of 30 robots, whose host needed 219 CPU seconds. The two other such hosts needed 96 and 121.
- Serving 12.6 GB to 1,250 sites took the nodes 507 CPU seconds, or 5 cores for each Gbit/s; for 300 sites it was 7. Load
  generators on loopback had suggested 0.75, so the sizing guide was wrong. Small requests and paced 1,500-byte packets
  are the likely cause. Those nodes were not profiled. With 16 local sites, the Go scheduler took 38% and Raft's streams 19%,
  probably for the lease check of each request. Those reads are batched, so the shares may differ in a fleet.
- All clients of a killed node moved to the next endpoint in their list. That node had 5,809 connections, and the others about 3,600.
  Each client now shuffles its list. That was not measured on a fleet.
- In the 2,400-robot run, 25 healthy leaders yielded because one request took over 20 s; 23 did so in the reconnect step. Most had links under
  2 Mbit/s. One yielded without any fault, which gave the promotion's maximum of 33.3 s. Commit `ae418ab` narrows that rule,
  and was not measured on a fleet.
- The slowest sites of the 2 MB updates often had an empty uplink queue, so they still leave a fast, long link partly idle.

## Emulating 12,500 sites

| Option | Why not, or result |
|---|---|
| 100,000 agent processes | About 1,000 machines |
| One whole agent for each site | Installation would saturate the hosts, and the registry would see an eighth of the robots |
| A load generator that speaks the protocol | A second copy of the leader's rules. It would have had none of the reconnection defects below |
| **The agent's coordinator, executor and client, with emulated peers** | Chosen. 780 sites on 8 cores, which fill at 0.6 Gbit/s |

Clients of one process shared their record of failed nodes, so in the first run each site learned from the other 776. They no longer do.
Three starts on the full set of machines gave nothing: shards started before the gateways, a changed state machine ignored the emulated
requests, and seeds raced on an immutable flag. The smoke test would have shown the second. Run it on the very binary that is deployed.

## What 12,500 sites cost the registry

With 1,569 sites and no fault, 200 KB had a p99 of 5.1 to 8.2 s. With 12,500 it was 13.1 s, but 21.2 s when the Raft leader lost power, and 51.3 s when
another node did so 3.5 minutes later. I had expected handshakes and takeovers to dominate. Neither was prominent in the profile.

| Finding | Change | Effect |
|---|---|---|
| 882 sites had their standby connection on the node that had failed first. Nothing told them, and they waited 40 s for a ping | Each connection carries alerts about the other's node | Second failure: 51.3 s, then 13.1 s; but see below |
| Eight concurrent promotions each rewrote the version's record and compared its revision, so they ran in turn, behind the fleet's own load | Compare its value. A deletion still compares the revision | Moving the tags: 1.5 to 7.8 s, then 0.5 s |
| A site's record held each robot's whole state. Sessions on one node started 10 s late, probably because its reads waited for those writes | Equal states are stored once, and a node writes one batch of reports in 200 ms | History for a release: 66, then 40 MB. Longest reconnection: 15.9, then 7.4 s |
| Lease writes left as soon as the previous round ended: 1,100 to 1,300 transactions for only 1,569 sites | A pause of up to 100 ms after a round with many keys | 720 to 870 for 12,500 sites |
| Each node copied every robot's record for each tag that moved | It reads the versions in place | 5.5% of the profile, then not among its entries |
| A reconnecting leader sent its watches after the grant, and every site pinged its node after any alert | Watches go with the request. Only the named node's sites ping | One round trip, by calculation |

These were measured together, and with the lower cost of serving (serving-cost.md) and tunnels that batch for 5 ms instead of 2. Apart from the tag moves and the sizes, the effects were not separated.

Four releases in five minutes then left 359 MB, mostly history. A third run kept one minute of history instead of ten (commit 4a44089). Three releases left 227 MB
instead of 253, but each compaction took 4 to 8 s, and the first release had a p99 of 20.7 s. By its time it overlapped one. So did the 21.2 s above, by its profile, which makes
compaction the likelier cause of those late sessions. Ten minutes are back: the database is larger, and a tenth as many releases meet a compaction.

In that run the second failure took 54.1 s again, for 520 sites. Their number and the timing fit one cause: after 30 s they chose the restarted node for their standby connection,
it refused because it was still joining, and they waited another 60 s. A refusal now leads to another node at once. Only a unit test covers that.

**The 10 s target was still missed.** What remains is CPU: the 2.5 GB of a 200 KB release arrive as one burst, and the registry's machines are 70 to 95% busy for 8 s.
The node had half of their samples, and the gateway and the test network a sixth. Within the node, garbage collection had 22%, the pacer's sampling 11%,
socket writes 10% and etcd's apply loop 3%. A collection ran every 3 s and took 2.5 CPU seconds. `TCP_INFO` buffers were the largest source of allocation time, at 16%.

Not tried:

- Reusing those buffers, and a higher `GOGC` while a node has thousands of sessions. Its RSS is already near the 3 GiB limit.
- Moving idle sessions to a node that has returned. It gets none until another fails, so in the 10 MB step the nodes sent 12, 24, 44 and 45 GB.
- One linearizable read for a whole session start. By the code, about 13 follow each other before the first segment.

Transactions no longer follow the number of sites: 300 sites took 700 to 900 as well. The keys written do, at four a site, because a lease's transfers must be durable.

In the 10 MB step the nodes were the limit, at 320 kbit/s a site, and 8,101 leaders took that for their own slowness and yielded once. Each takeover is more writes on a saturated
registry. The rule for slow leaders has changed since (commit 7b7e3ee), and the step was not repeated.

For 2,400 real agents I chose the 50 MB image so that 30 robots would not saturate a host. In two of three steps they still did.
