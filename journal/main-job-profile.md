# Where the time of a rollout goes

## Questions for many machines

One machine of 32 cores holds about 4,000 emulated sites, or 100 agents that decode. It cannot answer these:

1. With 50,000 sites, 100 versions in use, 40,000 stored versions and 128 registry cores: what limits a release, also as a zone fails or all sites reconnect?
2. With 2,400 real agents and the 12 GB image: where does a robot's time go, and which robots are last?

## Method

`wisp-lab fleet` samples every uplink's counters and every agent's threads ten times a second ([definitions](../docs/internals/fleet-testing.md#where-the-time-goes)).
The machines are virtual, with 8 cores unless stated. Their speeds differ by up to a factor of 2, their hosts took up to half of the time of some, and tunnels between them use about a third of a core.
A process there can have 20,000 descriptors, so an edge holds at most 8,750 connections. [One site with the real 12 GB image](push-to-start.md) has its own table.

## 50,000 sites, before any change

`scenarios/fleet/50000-sites.toml`, with the product of e540f9cc. Five core nodes in three zones and 21 edges of 4 cores are 124 cores. They store 40,000 versions of 1,800 tiny files, in 42,286 packs.
374 robots in 200 sites are real agents on 10 machines, and the other sites are emulated on 30. Robots start from 100 versions of the 1.2 GB image, and a tenth have another version than their site.
A real build of about 55 kB is pushed, and 50 tags move to it 30 s later. One run. It ended at the lab's timeout, so the emulated downloads were not verified.

**The limit is about 1 s for an emulated site, and 3.3 s for an agent.** Staging leaves time for all planning. The slowest link needs 0.4 s for the announcement and 0.45 s for the bytes. The edges need 0.3 s for all 22 Gbit,
at one core for each Gbit/s. An agent decodes for 4.5 CPU seconds on 2 cores. **The last site needed 527 s.**

| Seconds from the move | Half | 90% | 99% | Last | Tail, from 90% |
|---|--:|--:|--:|--:|--:|
| Agents: first message | 3.7 | 4.8 | 9.7 | 9.7 | 5 |
| Agents: a tenth of the bytes | 24 | 56 | 83 | 87 | 31 |
| Agents: ready | 47 | 179 | 331 | 434 | 255 |
| Emulated sites of one machine, by their logs: first action | 5.9 | 7.6 | 57 | 87 | 79 |
| The same: last action | 27 | 81 | 434 | 527 | 446 |
| One `wisp fleet status` with all sites | 9.4 | | 57 | 57 | |

| Share of the time | Computing | Waiting for a CPU | Disk | Uplink | Waiting for the announcement | Waiting for the plan and its bytes |
|---|--:|--:|--:|--:|--:|--:|
| Agents, until 90% were ready | 3% | 2% | 0% | 0% | 6% | 87% |
| The sites of the last 1% | 2% | 1% | 0% | 0% | 1% | 95% |

In the first four minutes, the core nodes were 58 to 89% busy, the edges 24%, and the machines of emulated sites under 20%. No disk was waited for.

**The last sites were those with an unusual set of versions.** Sites waited, and the core nodes computed. That had three causes, none of which a run on one machine had shown:

| Cause | Evidence | Change |
|---|---|---|
| Each combination of bases was planned from the start | About 2,500 plans of 5 CPU seconds, at 60 a minute on each node. Half of that read and divided the same files again | [Planning](planning-many-bases.md) |
| A busy node counted as failed, and its 10,000 sessions moved to the others, which then failed too | 147,000 session starts for 50,000 sites, mostly within 70 s. One commit of 0.5 s also moved all sessions of an idle node | [Overload](overload.md) |
| Sites took those ends of sessions for a NAT's timeout | 125 uplinks carried a heartbeat every 6 s from then on | [Idle connections](idle-connections.md#a-wrong-estimate-of-the-idle-timeout) |

**Wrong guess:** that sessions and bytes would limit this size, as with [12,500 sites](fleet-scale.md#what-12500-sites-cost-the-registry). That run had three versions in use. Enrolling all robots took 150 s,
and all sites then connected within 40 s.

## The main job at full size, before any change

`scenarios/fleet/2400-robots-large.toml` at 9ff61b0e: 2,400 real agents in 300 sites, and three nodes of 4 cores. The image has the 12 GB and 180,000 paths of the large corpus.
Its unchanged base layers hold compressible filler (`scripts/make_filler_layout.py`), so that it could be distributed; the push therefore read far fewer replica bytes than with real content.
The build is real, and changes 379 MB in 5,400 files. Two thirds of the sites have the previous build, the others the one before, and a tenth of the robots draw their own.

**The machines were not full size.** Robots with 2 cores need 4,800. They had 880: about 24 robots shared each machine, except at 10 sites of 4 robots, which had one each. The nodes' hosts took 15 to 50% of their time.
One run, interrupted after 480 s with 20 robots not ready. The figures are those of the 2,159 robots whose machines had finished, so **they omit most of the tail**. fleet status had 94% ready after 260 s.

**The limit is about 17 s for a robot with its own 2 cores, and 45 s on these machines.** The push needs 3.4 s, and encoding 75 CPU seconds, or 6.3 s on 12 cores. Decoding and installing need 14 CPU seconds, or 7 s on 2 cores and 42 s on a third of one.
The uplink's 1 to 5 s can overlap both. These counts take today's codec as given. The push took 7.6 s, and the times below follow it.

| Seconds from the move | Half | 90% | 99% | Last | Tail, from 90% |
|---|--:|--:|--:|--:|--:|
| First message | 1.3 | 6.5 | 16 | 16 | 9 |
| A tenth of the bytes | 24 | 46 | 256 | 256 | 210 |
| 98% of the bytes | 32 | 48 | 258 | 258 | 209 |
| Ready | 72 | 107 | 354 | Over 480 | Over 370 |
| Ready, the 40 robots with their own cores | 37 | 42 | 95 | 95 | 53 |
| One `wisp fleet status` | 0.4 | | 2.2 | 2.2 | |

| Share of the time | Computing | Waiting for a CPU | Disk | Uplink | Waiting for the announcement | Waiting for the download | Waiting for peers after it |
|---|--:|--:|--:|--:|--:|--:|--:|
| All robots, until 90% were ready | 11% | 60% | 2% | 0% | 2% | 22% | 2% |
| The 40 with their own cores | 22% | 8% | 2% | 1% | 7% | 57% | 2% |

A site paid 290 kB from the previous build, and 640 to 660 kB from the one before. The median robot waited for the lab's CPUs. A robot with its own cores waited for the nodes, which were saturated for 30 s:
they encoded two plans, and still modelled the first pull of the earlier build.

**The last robots had more work, and waited for one peer.** At their sites, one or two robots held the later build, so the plan used its files as bases. That halves the uplink's bytes, but every other robot copied 160 to 260 MB.
The holders sent half of that, up to 1.8 GB over 50 to 100 Mbit/s, and the download began only afterward. A few others were on a machine that needed three times the CPU time.

## 50,000 sites, after the changes

The same machines and scenario, with the product of d011c853. Every robot was verified in each row. The limit for 200 KB is 2.1 s, from the slowest link; the edges need 1 s for all 85 Gbit at one core for each Gbit/s.

| Seconds from the move: half; 90%; 99%; last | First message | A tenth of the bytes | 98% of the bytes | Ready | Tail |
|---|---|---|---|---|--:|
| The real build, from 100 versions | 3.0; 4.9; 6.3; 11 | 4.0; 7.0; 9.6; 13 | 4.5; 8.2; 11; 18 | 5.2; 8.7; 11.2; 18 | 10 |
| The same in an earlier run | 2.6; 4.4; 5.6; 11 | 3.5; 6.6; 10; 12 | 4.1; 8.4; 11; 21 | 4.7; 8.9; 11.5; 21 | 13 |
| 200 KB | 3.0; 4.8; 6.9; 8.7 | 7.7; 17; 19; 21 | 12; 22; 27; 35 | 12; 22; 27; 36 | 14 |
| 200 KB as a zone is cut off, during a collection and pushes | 0.3; 0.6; 0.9; 66 | 20; 34; 44; 68 | 35; 46; 51; 69 | 35; 47; 51; 69 | 23 |
| 200 KB as all edges are killed and restarted | 2.7; 4.0; 6.7; 32 | 17; 26; 33; 44 | 22; 33; 39; 46 | 23; 34; 39; 46 | 12 |

| Until 90% were ready | Uplink | Waiting for the announcement | For the download | After it | Median edge, with its host's share | Median machine of sites | One core node |
|---|--:|--:|--:|--:|--:|--:|--:|
| The real build | 2% | 58% | 31% | 8% | 63% busy | 71% | 75% |
| 200 KB | 5% | 24% | 69% | 2% | 61% | 57% | 45% |
| A zone is cut off | 2% | 1% | 95% | 1% | 83 to 93%, of those that remained | 59% | Cut off |
| Edges restart | 3% | 12% | 83% | 2% | 82% | 59% | 71% |

In the zone's row, the first message is the alert. Computing and disks are under 1%, because most robots are emulated. The sites of the last 1% also waited for their downloads, for 81 to 96% of the time in the 200 KB steps.

The last site of the real build went from 527 to 18 s. The changes were not separated at this size. A build with only the first two took 33 s by the sites' logs, with 50,654 session starts instead of 147,000.

### What stands in the way

| Gap | Measurement | Not yet known or tried |
|---|---|---|
| Announcements take 3 to 7 s | Moving 50 tags takes 1.3 to 1.8 s. Each core node then answers 10,000 sessions. Listing the offers again for each moved tag took 7% of their CPU time | Sharing that list. Announcing through edges, once for each tag |
| After a failure, the edges compute | They were 83 to 93% busy while they sent 2.1 Gbit/s: handshakes, sessions and channels of moving sites, and the lab's gateway and tunnel | No profile of those steps was kept |
| Without a failure, nothing is saturated on average | 200 KB ran at 3.6 Gbit/s. Some hosts took two thirds of an edge's time, and the busiest machine of sites was saturated for 18 s | Whether credit checks, lease writes or those machines cause the waiting |
| Large downloads | 10 MB ran at 8.9 Gbit/s, from 20 to 46 s after the move, with edges 35 to 64% busy and most machines of sites under 25%. It was stopped there | The cause. By that CPU use, these edges would saturate at about 17 Gbit/s with the lab's overhead, far from 60 |

### Runs that failed

Two runs ended at the verification of one site of 250 robots with over 32 versions. Its leader searched its robots' files, as it must above that limit, and the emulation took the plan of the manifest alone for a download.
An emulated site now has at most 16 initial versions. My first fix limited only the leader's list, and I did not test it before the next run.
The core nodes did not answer `/metrics` within the lab's 3 s after most steps, so the report lacks their CPU time.

## The main job at full size, after the changes

The same scenario and number of machines, with the product of d011c853. The push took 6.1 s. **fleet status had all 2,400 robots ready after 142 s, instead of over 480.** The run was interrupted during the verification,
so the figures are those of the 2,304 robots whose machines had finished it. The controller had not yet compared their trees' digests with containerd's. One run, on other hosts than the first.

| Seconds from the move | Half | 90% | 99% | Last | Tail, from 90% |
|---|--:|--:|--:|--:|--:|
| First message | 1.6 | 4.6 | 5.1 | 5.2 | 0.6 |
| A tenth of the bytes | 12 | 38 | 53 | 55 | 17 |
| 98% of the bytes | 15 | 40 | 55 | 57 | 17 |
| Ready | 53 | 76 | 113 | 119; about 140 for all | About 65 |
| Ready, the 40 robots with their own cores | 22 | 27 | 44 | 44 | 17 |

| Share of the time | Computing | Waiting for a CPU | Disk | Uplink | Waiting for the announcement | Waiting for the download | Waiting for peers after it |
|---|--:|--:|--:|--:|--:|--:|--:|
| All robots, until 90% were ready | 12% | 70% | 0% | 0% | 4% | 13% | 1% |
| The sites of the last 1% | 8% | 83% | 0% | 0% | 1% | 8% | 0% |
| The 40 with their own cores | 34% | 15% | 6% | 2% | 7% | 36% | 0% |

With the push, the median robot with its own cores needs 28 s, or 1.6 times the limit. A site paid 286 kB or 640 to 670 kB, as before. The last robots are now 30 on one machine, and wait for its CPUs.
[Robots copy bases from each other](base-distribution.md): in the slowest sites, the busiest robot's LAN traffic fell from up to 1,775 MB to 357.

What stands in the way is the codec's 14 CPU seconds on each robot, and 15 s until three nodes of 4 cores have encoded and sent the build. A site whose leader lacks the bases also copies them before it downloads, for up to 40 s.

## Questions for many machines in version 0.5.0

1. How many emulated sites does a machine of 8 cores carry unsaturated, and what share of an edge's CPU time is the lab's? One such machine and two edges answer that.
2. With 20,000 sites on 60 versions, where does the time go after the first changes to credits, reports and planning? One machine holds a tenth of the sessions whose heap, reports and checks caused the waiting.
3. With the final code, do 20,000 and 50,000 sites meet their targets, also as a node or a zone fails, and what limits a release of 10 MB?
4. With the 12 GB image and 300 sites, when are robots with their own cores ready? The other sites can be emulated, because they affect those robots only through the registry.

## Version 0.5.0: results

The product is that of 3bfe1564, before 6de4290b, 5e43c089, b446ceed and 1ad4d374 removed the robots' early commit, out-of-order credits, and a leader's yield during a copy of bases. No fleet run followed those, nor the [removal of the download during a copy of bases](base-distribution.md#downloading-during-the-copy).
**Each fleet figure is from one run**, on virtual machines whose hosts took 8 to 17% of the edges' time, and over half of some nodes'. Old and new were not alternated, and ran on different hosts.
Every robot was verified after every step, except where stated.

| Measure | Release 4 | Limit | Target | Now | Result |
|---|--:|--:|--:|--:|---|
| One edge at 3.5 times its capacity: share of its best rate; sites on TCP | A tenth; most | 1; none | 0.9; none | 0.85 to 0.93; none | [Missed in two of three runs](edge-overload.md); met |
| Edge cores for each Gbit/s, without the lab's | 1.2 | 0.8 | 1.0 | 0.6 to 0.8 on an idle machine; 1.2 to 1.5 in the fleet | Met on one machine; missed in the fleet |
| 20,000 sites, 200 KB pushed, a core node killed: p99 | 30 s | 7 s | 14 s | 11.7 s | Met |
| 50,000 sites, 200 KB promoted: p99 | 27 s | 2.1 s | 8 s | 10.4 s | Missed |
| The same as a zone is lost | 51 s | 2.1 s | 15 s | 39.8 s | Missed |
| The same fleet and 84 edge cores, 10 MB | 8.9 Gbit/s | The edges' CPUs, less the lab's share | Over half | 15.5 Gbit/s with **56 cores**, or 35 to 46% of their limit | Not measured with 84; missed with 56. Not fully verified |
| Metadata for each site and release | 2.9 kB | | 0.7 kB | 1.08 kB | [Missed](metadata-budgets.md) |
| A core node's RSS at 50,000 sites | 6.5 GiB | | 4 GiB | 4.1 GiB; 5.1 after the faults and 10 MB | [Missed](metadata-budgets.md#the-heap) |
| A 12 GB build, from the push until it runs at one site | 13.9 s | 5.7 s | 11.4 s | 11.9 to 15.8 s | [Missed](push-to-start.md#what-stands-in-the-way) |
| The same among 2,400 robots, with their own cores: p99 | 44 s | 14 s | 28 s | 36.6 s | Missed |

These conditions differ from release 4's:

- The 50,000 sites had the 50 MB image instead of 1.2 GB, which saves minutes of seeding and verification. The steps of random bytes send the same. No collection or push ran during the zone's loss.
- The zone's nodes and gateways got SIGSTOP, instead of a partition. A core node's kernel therefore still acknowledged packets.
- Those sites ran on 66 machines instead of 40, chosen as the 66 of 71 with the least steal in a test of 5 s. The registry's machines were not chosen.
- After the zone's return, its seven gateways failed to listen, which I noticed too late. **The edges' restart and the 10 MB therefore had 14 edges,** and sites also dialed the seven silent ones.
- The 10 MB step was interrupted after 583 s. 64 of 66 machines had verified their sites, but the controller had not compared the real robots' trees with containerd's. Its figures omit the two slowest machines.
- Of the 2,400 robots, only 44 were real. The same setup took 50.3 s with 64c009ad.

### The lab's limits

One machine with 800 sites and an idle registry had a p99 of 5.1 s for 200 KB, and no saturated second. At 1.15 Gbit/s it used 5.8 of 8 cores, mostly in the agent's own code and the links' system calls.
So 60 such machines can take about 70 Gbit/s, which is more than the edges send. A host can still starve one: in an intermediate run, one such machine moved the fleet's p99 from about 10 to 22 s.
In the final run, leaving out those with more than one saturated second changes the p99 without a fault, and that of the zone's loss, by at most 0.1 s. With 10 MB, the median machine had none, and the worst 144. At 20,000 sites, leaving them out gives 10.4 s instead of 11.7.

The gateway and the test network take 46 to 55% of the busy time of an edge's machine. The node's own time also includes segmentation that a network card would do.

### Where the time goes

| Seconds from the move: half; 90%; 99%; last | First message | A tenth of the bytes | 98% of the bytes | Ready | Tail |
|---|---|---|---|---|--:|
| 20,000 sites, pushed: release 4 | 1.3; 2.1; 2.3; 2.5 | 11; 16; 26; 29 | | 17; 27; 30; 33 | 6 |
| The same at 11cd4eaf | 0.9; 2.2; 4.3; 7.0 | 6.2; 11; 13; 13 | 7.6; 12; 14; 15 | 8.0; 12.4; 14.6; 17 | 4 |
| The same now | 1.0; 2.9; 4.1; 11 | 4.7; 7.7; 10; 12 | 6.1; 9.1; 11; 14 | 6.9; 9.6; 11.7; 14 | 5 |
| 50,000 sites, 200 KB: release 4 | 3.0; 4.8; 6.9; 8.7 | 7.7; 17; 19; 21 | 12; 22; 27; 35 | 12; 22; 27; 36 | 14 |
| The same at 23b3acd3 | 1.6; 3.1; 4.0; 24 | 3.5; 6.6; 23; 29 | 4.9; 8.3; 24; 34 | 5.2; 8.7; 22; 35 | 27 |
| The same now | 1.0; 1.6; 2.5; 5.0 | 3.8; 6.6; 8.3; 11 | 5.3; 8.1; 10; 12 | 5.6; 8.4; 10.4; 13 | 4 |
| A zone is lost: release 4 | 0.3; 0.6; 0.9; 66 | 20; 34; 44; 68 | 35; 46; 51; 69 | 35; 47; 51; 69 | 23 |
| The same at 23b3acd3, 5 s before the move | 2.0; 5.9; 9.6; 56 | 13; 21; 28; 58 | 15; 23; 29; 60 | 15; 23; 29; 60 | 37 |
| The same now, at the move | 2.2; 5.1; 6.6; 54 | 11; 23; 35; 56 | 17; 27; 40; 58 | 18; 27; 40; 58 | 31 |
| All edges restart: release 4 | 2.7; 4.0; 6.7; 32 | 17; 26; 33; 44 | 22; 33; 39; 46 | 23; 34; 39; 46 | 12 |
| The same now | 4.0; 6.4; 8.5; 21 | 12; 19; 25; 27 | 15; 21; 27; 29 | 15; 21; 27; 30 | 9 |
| 10 MB now, 48,362 sites | 1.3; 2.8; 7.0; 20 | 41; 73; 195; 306 | 256; 315; 490; 555 | 257; 317; 492; 556 | Over 239 |

| Now, until 90% were ready | Uplink | Waiting for the announcement | For the download | After it | Edges' machines, at their busiest | Core nodes' machines then | Gbit/s, at most |
|---|--:|--:|--:|--:|--:|--:|--:|
| 20,000 sites, pushed (release 4: 4%, 7%, 87%) | 10% | 19% | 65% | 5% | 76 to 79% | 57 to 71% | 5.5 |
| 50,000 sites, 200 KB | 12% | 19% | 65% | 4% | 86 to 87% | 69 to 70% | 15.9 |
| A zone is lost | 4% | 16% | 78% | 1% | 88 to 90% | 66 to 69% | 4.0 |
| All edges restart; the mean includes seven idle edges | 5% | 29% | 65% | 2% | 68 to 71% | 69 to 71% | 7.6 |
| 10 MB; the 14 reachable edges | 14% | 1% | 86% | 0% | 88 to 91% | 42 to 48% | 16.5 |

Computing and disks are under 1%, because most robots are emulated. The busy shares include steal. The last 1% waited for their downloads, for 74 to 91% of the time.
At 20,000 sites, sending begins after 2 s instead of 10, no datagram is dropped, and 4,000 sessions end, which are those of the killed node. Each change's own gain is in the entries on
[planning](pushed-build.md), [credits and sessions](control-path.md), [overload](edge-overload.md) and [metadata](metadata-budgets.md). They were not separated on many machines.

| The 40 robots with their own cores | Push | A tenth of the bytes | 98% | Ready: half; 90%; last | Computing | Waiting for a CPU | Disk | For the announcement | For the download | For peers |
|---|--:|--:|--:|---|--:|--:|--:|--:|--:|--:|
| 64c009ad | 5.3 | 9.3 | 15 | 22.7; 27.6; 50.3 | 31% | 13% | 6% | 4% | 43% | 0% |
| Now | 8.8 | 5.3 | 12.3 | 23.1; 35.0; 36.6 | 39% | 28% | 10% | 6% | 15% | 2% |

The bytes' times are those of sites with the previous build. All sites together paid 0.86% more IP bytes, and 0.33% more payload, with the out-of-order credits that were later removed. A node's RSS reached 3.3 GiB instead of 1.7; the cause was not examined.

### What stands in the way

| Miss | Measurement | Not known or tried |
|---|---|---|
| 200 KB to 50,000 sites | The edges' machines are 86% busy from 2 to 6 s, at 10 to 16 Gbit/s. Until 10 s, the nodes use 234 CPU seconds for 80 Gbit, or 4.7 ms for each site, and the lab about as much again. With 84 cores that alone takes over 5 s, after 1 s of announcements and before 2 s of round trips | Edges without the lab's tunnels. [Larger bursts](edge-overload.md#what-stands-in-the-way) would cost bytes |
| A zone is lost | The 14 remaining edges are 88 to 90% busy until 20 s, but send only 3.4 to 4.0 Gbit/s, since 32,000 sessions and their standby connections move at the same time. Datagram workers have only a third of their samples, and 265,000 reports are dropped. A credit check takes 0.41 s. The last 1% waited for downloads while one edge, whose host took 60% of its time, was the only one still sending much | Postponing standby connections during a release. Moving sites off a slow edge. Why the last few sites hear nothing for 54 s |
| Sites on TCP after those faults | 907 after the zone's loss and 1,494 after the edges' restart, against none without a fault. At 23b3acd3, whose edges dropped 616 datagrams, there were 2 | The cause. Dropped datagrams may look like blocked UDP, but the restart dropped none, and its count includes sites that kept TCP |
| 10 MB | From 10 to 110 s, the 56 cores of the 14 edges went to the nodes (20.4), the lab (20.2), steal (8.7) and idleness (6.3). At 0.8 cores for each Gbit/s, the cores without the lab's could send 45 Gbit/s, or 34 without steal too. The nodes needed 1.3 instead. Edges sent 0.9 to 1.7 Gbit/s each, but two whose hosts took half of their time sent 0.3 and 0.45. The first edge finished after 146 s, and the last after 514. 360,000 datagrams were dropped in the first 30 s, 5,000 sites reconnected, and 2,743 used TCP for 3% of the bytes | Why a byte costs more than the 0.78 of an edge without steal in the run of 20,000 sites, which had 2,500 sites instead of about 3,600. Nothing moves a running download from a slow edge to an idle one |
| 2,400 robots | Three nodes of 4 cores are saturated until 12 s, and 17 to 42% of their busy time was steal. The last site is ready after 36.6 s instead of 50.3: its download no longer waits, but three robots copy the bases from the fourth. One other site needed 36 s with 40% of its time in the CPU queue, and had needed 22 s before | Whether that site's host, or the [higher CPU time of robots](push-to-start.md#what-stands-in-the-way), made it slower. The median did not improve |
| Fleet status | After 200 KB without a fault, it listed 86% of the robots as up to date 41 s after the move, and all after 58 s | Whether the deferred or the batched reports cause that |

### What the intermediate runs found

| Run | Finding | Change |
|---|---|---|
| 800 sites | A pushed build took 14.6 s here too, so planning and not the fleet's size caused the first ten seconds. A leader yielded behind a slow node, and then reviewed its plan | [Planning](pushed-build.md); [the lab's panic](bugs/lab-emulated-leader-panics-at-a-review.md) |
| 20,000 sites at 11cd4eaf, promoted | One node announced 7 s late, so p99 was 14.9 s. A compaction held its database for 77 to 90% of each second | [Pauses in compactions](metadata-budgets.md#budgets); [announcements without a read](control-path.md) |
| The same, 5 MB | 11 to 12 Gbit/s from 32 cores, no dropped datagram, 44 sites on TCP. Edges with steal took their late wakeups for overload, and finished 70 s later | [Turns](edge-overload.md) |
| 50,000 sites at 23b3acd3 | After a zone's loss, sessions started in bursts of 512 | Four times as many start at once. The edges now limit that step instead, and it did not get faster |

**My mistakes:** twice the zone froze 5 s before the move, because the controller first waited for a sample of the frozen nodes. The kill command now waits for the fault's time, after that sample.
In the run at 23b3acd3, the monitor's requests took 9% of the core nodes' CPU time.
