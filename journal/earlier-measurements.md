# Earlier measurements

Figures of release 1 (581ed7f) and other commits that newer ones in [the benchmarks](../docs/benchmarks.md) replaced. They no longer describe
the product. `baseline` is the first commit that did the whole job, with whole files in zstd. Unless stated, IP bytes exclude packets that a full queue dropped.

## The main job

One site behind 2 Mbps, 600 ms RTT and 1% loss, with the 1.2 GB image and three registry nodes, on one 32-core AMD EPYC virtual
machine, at commit 286321a, on a series that nothing was tuned on (seed 11). Every robot reported the image, and the mounted trees equalled `umoci unpack`.

    wisp-lab corpus --size medium --seed 11 CORPUS
    wisp-lab run scenarios/NAME.toml CORPUS --wisp BINARY

`code-change`: three consecutive builds are pushed to 8 robots, with nothing precomputed; two trees are mounted. Three runs of
each commit, alternately. The machine was otherwise idle, except that the layer pull and `update` below overlapped the first runs.

| Edited code | IP bytes | Seconds until the last robot is ready | `baseline` IP bytes | `baseline` seconds |
|---|---|---|---|---|
| C++, Go and Python | 37,892; 38,447; 37,300 | 3.5; 3.7; 3.9 | 22,040,102; 22,049,991; 22,041,378 | 100.4; 97.3; 99.2 |
| C++ | 51,649; 51,975; 51,409 | 3.4; 3.8; 3.8 | 6,286,840; 6,282,858; 6,284,463 | 30.1; 29.0; 29.3 |
| Python | 5,115; 5,596; 5,089 | 3.1; 3.0; 2.3 | 11,241; 11,293; 11,397 | 2.7; 2.6; 2.9 |

## The main job after release 1

`scripts/measure-updates.sh` with seed 21: three alternating runs of commit cd7a347 and release 1 on an idle 32-core AMD EPYC virtual machine,
behind 2 Mbps, 600 ms and 1% loss. IP bytes in this section include dropped packets.

| Update | IP bytes, cd7a347 | IP bytes, release 1 | Seconds, cd7a347 | Seconds, release 1 |
|---|--:|--:|---|---|
| Three CUDA libraries, 18 MB | 1.28-1.29 MB | 8.62 MB | 33.3, 33.3, 31.9 | 48.2, 46.6, 46.9 |
| Model with a merged rank-8 adapter, 8 MB | 1.05 MB | 4.81-4.82 MB | 9.6, 9.8, 9.6 | 22.3, 22.1, 22.3 |
| Model with rescaled rows, 8 MB | 0.44-0.45 MB | 3.87-3.88 MB | 5.3, 5.0, 4.2 | 17.9, 17.3, 17.4 |

The rescaled model's download added **336 to 347 ms** of p95 delay (target 250; release 1: 157 to 251).

`scenarios/pushed-builds.toml` at fd1d313, with the nodes and 8 agents on 8 cores:

| Update | IP bytes | Target | Seconds |
|---|--:|--:|---|
| One file, pushed twice and promoted once | 2,724-2,776 | 0.8 | 0.71, 0.63, 0.66 |
| Edited C++, Go and Python, pushed | 48,596-48,752 | 3.5 | **5.7, 5.1** |

An hour earlier, at 48134dc, one file took 0.53 s and the build **4.0 s**. On 16 cores, release 1 took 2.4 s and 4.6 to 4.9 s.

## Download engine

`wisp-lab run`, one incompressible file, 2 robots a site, one registry node, `queue_ms = 2000`, state on tmpfs, and a new
connection for each figure. The runs had 4 cores at raised priority on a shared 32-core machine (load average 130-390). The 30 MB
rows are `scenarios/link-range.toml`, which also passed once on the medium corpus. Ranges cover three runs, of which the 30 MB
ones overlapped; each of those exceeded the scenario's delay limit at some site. The 300 MB rows are one run.

| Mbps/RTT/loss | Size | Ready | Target | IP bytes / change | Added p95 delay |
|---|---|---|---|---|---|
| 2/600/0% | 185 KB | 4.2-4.3 s | 11 s | 1.083-1.086 | 7-8 ms |
| 5/800/0% | 185 KB | 4.8 s | 10 s | 1.081-1.082 | 0-2 ms |
| 1/800/1% | 3 MB | 29.1-30.0 s | 40 s | 1.087-1.095 | 242-**258** ms |
| 2/600/1% | 3 MB | 15.8-16.3 s | 25 s | 1.095-**1.101** | 122-249 ms |
| 5/300/1% | 3 MB | 7.6-7.9 s | 16 s | 1.090-**1.105** | 111-174 ms |
| 5/800/1% | 3 MB | 11.9-13.7 s | 16 s | 1.093-1.096 | 95-176 ms |
| 5/800/3% | 3 MB | 14.6-**18.1 s** | 16 s | 1.130-1.135 | 109-184 ms |
| 2/600/1% | 10 MB | 46.7-47.7 s | 60 s | 1.090-1.091 | 174-176 ms |
| 5/800/1% | 10 MB | 23.7-25.8 s | 30 s | 1.092-1.093 | 154-202 ms |
| 5/800/3% | 10 MB | 26.6-27.6 s | 30 s | 1.117-1.126 | 168-189 ms |
| 1/800/1% | 30 MB | 263-265 s | 310 s | 1.086-1.087 | 192-197 ms |
| 2/600/1% | 30 MB | 133-134 s | 160 s | 1.083-1.087 | 133-168 ms |
| 2/800/3% | 30 MB | 139-144 s | 160 s | 1.115-1.116 | 158-170 ms |
| 5/300/3% | 30 MB | 54.5-55.1 s | 70 s | 1.126-1.133 | 110-144 ms |
| 5/600/1%, 150 ms jitter | 30 MB | 60.0-60.7 s | 70 s | 1.077-1.082 | 213-**352** ms |
| 5/800/0% | 30 MB | 57.0-57.1 s | 70 s | 1.070 | 161-**257** ms |
| 5/800/1% | 30 MB | 58.5-59.1 s | 70 s | 1.086-1.089 | 155-173 ms |
| 5/800/3% | 30 MB | 62.2-65.2 s | 70 s | 1.116-1.119 | 176-224 ms |
| 2/600/1% | 300 MB | 1,309 s | 1,510 s | 1.084 | 131 ms |
| 5/800/3% | 300 MB | 596 s | 610 s | 1.118 | 196 ms |

A disk's sync time counts against the download window, so slow disks will lengthen the 5/800/3% rows. Without loss, 15
connections cost 0.9% more bytes than one.

Behind a TCP proxy with cubic, 3 MB at 2/600/1% takes 17-20 s and adds **1.7 s** of delay (two sites). Through a proxy that
shapes in user space, 10 MB takes 20.2 s at 5/800 and 43.3 s at 2/600 (one run each; not paced, and its delay was not measured).

## Serving sites

Each client follows a site leader's pattern behind an emulated uplink (5 Mbit/s, 300 to 800 ms, 0 to 3% loss), and one of three
nodes is down. Three runs each, on an idle 32-core AMD EPYC; the clients and the emulator may themselves have been limited by their 24 cores.

    sudo env "PATH=$PWD/bin:$PATH" taskset -c 8-31 go test ./internal/lab/load -run '^$' -bench SiteDownloads -benchtime 1x -sites 600

| Sites | Gbit/s (target 4) | Busy cores of 8 | Another client's tag reads (target p99 50 ms) |
|--:|---|---|---|
| 600 | **1.24, 1.22, 1.32** | 5.5-5.7 | p99 **1.0 and 1.2 s**; in one run, **no result within 10 s** |
| 950 | **1.17, 1.25, 1.25** | 5.9-6.0 | **No result within 10 s** |

## Deltas

Bytes for one update, at commit 8e6fbe9, on pairs that no codec was tuned on (their totals were seen between rounds of tuning).
Wisp's column is its recipe and bundles, with all file metadata, verified by decoding, without transport framing.
The page on archives and weights says what the other tools are charged for. All times in this section are from
a shared 32-core AMD EPYC at load averages of 50 to over 300; those in this table are CPU times of one run.

| Update | wisp | bsdiff | xdelta3 | zstd | hdiffz | ostree | rsync | casync | layers | wisp / best | Encode CPU s | Decode CPU s | Decode MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| archives-jar | 76,558 | 505,774 | 537,280 | 509,689 | 495,872 | 519,016 | 2,935,437 | 4,065,037 | 4,049,940 | **0.154** | 1.8 | 0.57 | 8.3 |
| archives-tgz | 969 | 9,178,689 | 9,060,561 | 8,872,915 | 8,849,552 | 9,275,720 | 9,457,943 | 9,891,878 | 10,401,660 | **0.000109** | 8.7 | 3.54 | 2.9 |
| archives-wheel | 14,478 | 277,818 | 278,803 | 271,449 | 272,216 | 281,360 | 656,213 | 1,917,711 | 5,885,403 | **0.0533** | 0.4 | 0.11 | 16.4 |
| conda-patch | 301,781 | 1,403,879 | 1,611,319 | 1,194,766 | 793,312 | 4,993,648 | 5,822,177 | 33,637,966 | 48,815,617 | **0.380** | 9.4 | 3.25 | 31.0 |
| cxx-amd64-debug | 22,828 | 356,421 | 2,080,676 | 1,426,622 | 403,236 | 366,552 | 2,890,814 | 3,151,413 | 3,402,540 | **0.0640** | 1.5 | 0.45 | 24.3 |
| cxx-amd64-stripped | 3,709 | 38,295 | 116,102 | 74,227 | 38,340 | 38,756 | 275,210 | 329,728 | 313,395 | **0.0969** | 0.2 | 0.06 | 16.0 |
| cxx-arm64-debug | 21,513 | 360,320 | 2,061,042 | 1,346,273 | 393,172 | 369,160 | 2,780,670 | 3,048,726 | 3,291,207 | **0.0597** | 1.3 | 0.40 | 26.4 |
| cxx-arm64-stripped | 3,642 | 29,855 | 104,025 | 66,491 | 38,120 | 31,292 | 265,203 | 316,520 | 296,626 | **0.122** | 0.1 | 0.05 | 17.2 |
| debian-amd64 | 128,296 | 1,580,588 | 2,795,513 | 2,035,399 | 1,260,236 | 1,590,864 | 7,127,279 | 12,040,136 | 14,295,195 | **0.102** | 4.5 | 1.57 | 18.6 |
| debian-arm64 | 125,175 | 1,572,749 | 2,833,053 | 2,062,202 | 1,356,308 | 1,553,696 | 7,096,178 | 11,663,287 | 14,035,292 | **0.0923** | 4.5 | 1.72 | 19.9 |
| go-arm64 | 197,781 | 1,041,156 | 2,269,858 | 1,685,497 | 912,724 | 921,440 | 5,117,699 | 5,936,576 | 6,077,752 | **0.217** | 4.2 | 1.49 | 10.7 |
| go-default | 445,296 | 7,099,000 | 8,289,185 | 7,644,811 | 6,754,028 | 6,914,384 | 11,623,791 | 12,649,086 | 12,829,496 | **0.0659** | 11.2 | 3.33 | 7.4 |
| go-stripped | 239,723 | 1,206,735 | 2,406,507 | 1,806,840 | 969,688 | 1,109,192 | 5,679,536 | 6,633,519 | 6,804,802 | **0.247** | 4.5 | 2.12 | 8.2 |
| weights-bf16-finetuned | 1,806,255 | 2,731,310 | 7,103,993 | 5,251,952 | 5,309,372 | 2,493,088 | 6,970,135 | 6,959,956 | 7,044,031 | **0.725** | 0.9 | 0.35 | 25.2 |
| weights-f16-finetuned | 3,376,433 | 7,954,039 | 8,127,659 | 7,587,336 | 6,980,912 | 8,009,912 | 8,201,506 | 8,194,112 | 8,200,811 | **0.484** | 0.9 | 0.58 | 15.3 |
| weights-f32-finetuned | 10,442,408 | 16,899,996 | 16,767,270 | 16,508,816 | 16,390,208 | 16,386,448 | 16,534,182 | 16,519,497 | 16,525,358 | **0.637** | 1.4 | 0.80 | 22.2 |
| series of 20 builds | 2,875,796 | 46,404,138 | 70,496,711 | 59,437,123 | 45,948,748 | 47,484,736 | 158,102,488 | 152,152,027 | 1,262,527,626 | **0.0626** | 36.5 | 12.93 | 28.9 |

| Target | Result |
|---|---|
| Recompiled C++ and Go: 0.25 | C++ 0.06 to 0.12; Go 0.217 and 0.247 |
| Debian and conda: 0.5 | 0.09 to 0.38 |
| Archives and compressed debug sections: 0.2 | 0.0001 to 0.15 |
| Fine-tuned float32: 0.75 | 0.64 |
| Series of 20 builds: 0.4 | 0.063 |
| Other content: 1.02 plus 1 KiB | At an earlier commit: shuffled lines 0.98 and 1.023 (tuned on; within the 1 KiB); an installed package 1.01. **Missed for 12 MB of new headers: 1.13.** Up to 3 MiB of an update's new files use zstd and can also miss it, as can a new archive of small files that the site holds |
| Decoding recompiled code: 20 MB/s a core | C++ with debug information 22 to 26; typical builds 21 to 46. **Missed** for 1 MB stripped C++ libraries (13 to 17) and new releases of a Go program (7 to 11) |
| Time to ready no worse than `baseline` | **Missed for mostly new files**; see below |
| Only mtimes; a renamed directory: 8 KiB | 427 and 142 bytes (earlier commit) |
| Encoding a build of the 12 GB image: 60 s on 4 cores | 27 to 31 CPU s; 10 s on three nodes that share 5 cores |
| Decoding in 256 MiB | Decoders reserve at most that; the whole agent peaked at 242 to 294 MiB RSS |

| Pair | Old to new |
|---|---|
| cxx-* | Catch2 2.13.10 as a shared library, g++ 12 `-O2`, with a scripted edit of three functions |
| go-* | nats-server 2.15.2 to 2.15.3, Go 1.26 |
| debian-* | Stable updates of systemd, PostgreSQL's client, BIND's libraries, libxml2, OpenSSH and libtiff |
| conda-patch | Patch releases of pandas, scikit-learn and matplotlib |
| archives-* | Debian updates of ZooKeeper, AsyncHttpClient and LibreOffice jars; pip 25.2 to 25.3; patch releases of three and webpack from npm |
| weights-* | A network of 4.5 million weights that the script trains and then fine-tunes; not a published model |
| series | The 1.2 GB corpus with seed 2. Its changes are new, but its software is that of the corpus used in development. One step, a synthetic fine-tune, is 2.48 MB of Wisp's 2.88 MB |

```sh
scripts/make-delta-pairs.sh pairs heldout
wisp-lab corpus --size medium --seed 2 --variants retimed,renamed pairs/series
wisp-lab delta pairs/heldout/* oci:pairs/series:$(seq -s, -f build-%g 0 20)
```

The other tools are Debian 12's, and HDiffPatch 5.1.3.

### Decoding typical builds

`wisp-lab delta --tools wisp` on the changed files, three alternating runs on 4 cores. The codec was tuned on all but the second update.

| Update | Changed files | Bytes | Decode CPU s |
|---|--:|--:|--:|
| Medium corpus, `build-3` to `build-7` | 51 MB | 124,039 | 2.0, 2.3, 2.5 |
| 12 GB corpus (seed 3), `build-0` to `build-1` | 302 MB | 386,961 | 6.6, 7.6, 8.0 |
| rclone with compressed debug sections | 88 MB | 14,213 | 1.9, 1.9, 2.0 |
| rclone, stripped | 63 MB | 7,124 | 0.6, 0.6, 0.7 |

When the cached bundles of the second update arrive at once, an agent on 4 cores is ready 4.6, 4.7 and **6.1 s** after the last byte
(target 5 s). Four runs of slightly earlier commits took 4.7 to **6.3 s**. That image had the changed files and 180,000 tiny ones.

### Time to ready

`wisp-lab run` with `push` steps (nothing precomputed), 5 Mbit/s, 300 ms, the small corpus. Three nodes and the emulator share 5 cores,
and one robot runs on 2 of them. Bytes are TCP payload.

| Update | `baseline` bytes | Bytes | `baseline` seconds | Seconds |
|---|--:|--:|--:|--:|
| Edited code | 2,652,146 | 5,919 | 5.5, 5.5, 5.5, 5.8 | 1.3, 1.3, 1.3, 1.4 |
| Upgraded packages | 3,325,113 | 103,496 | 8.0, 8.3, 8.4, 8.5 | 2.9, 3.4, 3.5, 3.7 |
| Installed package (**slower**) | 1,457,277 | 1,345,231 | 3.6, 3.6, 3.6, 3.6 | 4.4, 4.4, 4.5, 5.2 |
| 12 MB of added headers (**slower**) | 1,429,280 | 1,274,807 | 3.6, 3.6, 3.6, 3.6 | 4.4, 4.4, 4.9, 5.0 |

## Faults

At e7ca463, with new seeds, deltas, striped downloads, OCI pushes, collections and rollouts.

| Run | Machines | Faults | Power losses | Updates | Violations |
|---|---|--:|--:|--:|--:|
| `wisp-lab faults --parallel 3`, every default schedule, 101 runs | 11 virtual machines of 8 cores | 3,080 | 990 | 1,247 | 0 |
| `wisp-lab faults --schedule failover --parallel 2`; longest stall 3.6 s (target 5 s) | One of 8 cores | 36 | 12 | | 0 |
| `wisp-lab record` and `check`, with 8 partitions | 3 nodes, 3 robots, 1 for clients | 28 | 17 | 17 | 0 |

Every phase of a push and of an update had at least 44 power losses. A first run on separate machines was invalid, because the
fault injector left three filesystems shut down. Earlier commits failed three runs; one cause remains as a limit: a file is sent whole
if its base's version is deleted and collected just as the update starts ([journal](fault-runs.md)).

`wisp-lab mutate` detects all 12 removed guards (826396b). 100,000 simulated site schedules (826396b) and 100,000 collection
schedules (1ca5ec7) had no violation.

## Whole fleets of release 1

Real agent processes on 104 virtual machines of 8 cores (AMD EPYC; speeds differ by up to a factor of 2), one run each, at
commit `220076b`. [Measuring a whole fleet](../docs/internals/fleet-testing.md) gives the commands, seeding and verification. Sites have 4 to 30
robots and follow 8 Zipf tags, moved together. Uplinks are 1-5 Mbit/s, 300-800 ms and 0-3% loss. LANs are 50-100 Mbit/s, with an
MTU of 9,000. Each registry node is pinned to 4 cores of another machine. "Excess" is time to ready minus 1.25 times the site's
floor; the target for its p99 is 10 s, or 30 s with failures. "Saturated" is the median host's time at 90% CPU or more.

After every step, every robot's image hashed correctly, and one mounted tree at each site equalled umoci's. Unchanged seed files
were hashed once on each host, and these runs did not check that each robot had them.

**2,400 robots in 300 sites** (`scenarios/fleet/2400-robots.toml`): 1.2 GB image, 4 starting versions, 3 nodes, whose RSS peaked
at 1.8 GiB. A host ran 22 to 30 robots, except that six sites of 4 robots had a host each.

| Update | Payload, p50 | Ready p50 / p99, s | Excess p50 / p99 / max, s | Saturated, s | Target |
|---|--:|--:|--:|--:|---|
| Real build, moved by the push | 129 KB | 17.9 / 31.3 | 17.4 / 31.0 / 32.4 | 12 | **Missed** |
| Real build and model, promoted 15 s after the push | 2.61 MB | 15.6 / 29.6 | 5.5 / 14.9 / 33.3 | 11 | **Missed** |
| One file | 3,717 B | 2.4 / 4.2 | 2.4 / 4.2 / 5.6 | 0 | Met |
| 10 MB of random data, moved by the push | 10.11 MB | 34.0 / 86.5 | -1.0 / 5.8 / 6.1 | 0 | Met |
| 10 MB, promoted; a node and 10% of leaders killed after 10 s | 10.11 MB (worst 10.90) | 37.0 / 87.9 | 0.9 / 12.3 / 18.0 | 0 | Met |
| 10 MB, promoted; every connection silently dropped after 10 s | 10.26 MB (worst 10.72) | 41.1 / 98.7 | 5.9 / 15.6 / 17.4 | 0 | Met |

A real build costs each robot about 4.5 CPU seconds, and most robots had a third of a core. At the six sites with 2 cores a
robot, the last robot's excess was 7.2 to **10.3 s** for the push, and -0.4 to 3.7 s for the promotion. The 30 killed leaders were
restarted and verified, but not timed.

**10,000 robots in 1,250 sites** (`10000-robots.toml`): **50 MB image, no changed executables, robots' disks in memory**, 3 starting
versions, about 96 robots a host with `GOMAXPROCS=1`. One of 5 nodes is killed as the tags move. Node RSS peaked at 1.1 GiB.

| Update | Payload, p50 | Ready p50 / p99, s | Excess p50 / p99 / max, s | Saturated, s | Target (30 s) |
|---|--:|--:|--:|--:|---|
| Small files, moved by the push | 3,777 B | 2.7 / 6.3 | 2.7 / 6.3 / 8.4 | 0 | Met |
| 2 MB of random data, moved by the push | 2.02 MB | 11.8 / 20.5 | 3.5 / 10.1 / 13.2 | 0 | Met |
| 10 MB of random data, promoted | 10.11 MB | 38.0 / 88.4 | 2.0 / 16.7 / 22.3 | 0 | Met |

In the last step, the nodes used 1.3 to 2.9 cores each at the peak, on machines that the test network's tunnels brought to about 70-85% busy.
That is **5 cores for each Gbit/s**.

Over both runs' updates above 1 MB, IP bytes were at most 1.099 times the payload at sites with up to 1% loss, and 1.136 at up to 3%.
The added p95 delay was 130 to 204 ms at the median site. It **exceeded 250 ms at 2% to 14% of the sites**, by step (worst: 396 ms).

**One 2-core machine per robot** (commit `2b725d0`, during an earlier 2,400-robot run), with 100 Mbit/s LANs. Seconds until the last robot
was ready, with 1.25 x floor + 10 s in parentheses. All 42 trees were correct at the end; agent RSS peaked at 217 MiB. Uplink bytes
were not counted, and these agents started too late for the first step.

| Site | Real build and model | One file | 10 MB, by the push |
|---|--:|--:|--:|
| 30 robots, 2 Mbit/s, 600 ms, 1% | 15.4 (23.3) | 2.9 (10) | 49.0 (60) |
| 8 robots, 5 Mbit/s, 300 ms, 0% | 8.5 (15.3) | 1.7 (10) | 20.8 (30) |
| 4 robots, 1 Mbit/s, 800 ms, 3% | 31.7 (36.6) | 3.3 (10) | 92.3 (110) |
