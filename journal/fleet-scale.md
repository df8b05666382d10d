# Releasing to a whole fleet

Method: `docs/fleet-testing.md`, on virtual machines of 8 AMD EPYC cores. Each figure is from one run.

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

## Serial passes after a push

The largest executable was encoded, then decoded for verification, then decoded on the robot. The verifying decoder now
follows the encoder concurrently, and files of 16 MiB or more come last in a plan. The fleet's median did not improve,
because its hosts were CPU-bound. The gain on idle robots was not measured.

## Open: long, fast, lossy links

A 10 MB update exceeded 1.25 times the floor by 4.6 s at the median and 27.3 s at p99, with idle hosts and registry nodes.
Single sites at 5 Mbit/s (floor 16 s) reproduce part of that:

| RTT, loss | 800 ms, 0% | 800 ms, 1% | 800 ms, 3% | 300 ms, 3% |
|---|---|---|---|---|
| Seconds | 23.8 | 29.1 | 35.9 | 21.1 |

The likely cause is the download window. It is under two bandwidth-delay products there, and each loss holds back
in-order delivery for at least one more round trip. A larger window would raise the cost of a leader's failure. Not tried.

## Admission control

Only uploads and encoding jobs had limits, so connections could take the file descriptors that etcd needs. With the
connection limit, 19,000 clients on two nodes with 8,192 descriptors all finished in 38 s, after 13,883 refusals. On a
machine with a load average of 167, a client that had timed out while connecting gave up instead. No node exited.
