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

## Figures of releases 2 and 3

"Now" is the build that each section names, or the one that its change made.

The benchmarks attribute these builds to release 2: fce732e (shared Wi-Fi and decoding), 6ff6703 (failures at a site, 2,400 agents), 9eda49b and 4a44089 (100,000 robots),
6e23419 (fleet status), bd01139 and 23f2f41 (planning), 81bede6 (first pulls, power cuts), 6864a30 (imports) and 6949f25 (deltas). The 1.2 GB image was timed from its push to its start at bfd60f1b,
and the serving of sites at 38b9032.

### The main job of release 2

Real agents and three registry nodes, behind 2 Mbps, 600 ms RTT and 1% loss unless stated. Three alternating runs of commit aa6a803 ("now")
and release 1, on an otherwise idle 32-core AMD EPYC virtual machine. All scenarios of a run share the machine, each pinned to its own 2 to 10 cores.

    sudo scripts/measure-updates.sh generate inputs bin/wisp-lab
    sudo scripts/measure-updates.sh run inputs bin/wisp-lab bin/wisp

Release 1 ran under its own `wisp-lab`, which reads its store format, with the present `internal/lab/link` copied in, so that both count
dropped packets. Updates are pushed to the followed tag with nothing precomputed. Seconds run from the end of the push until the last robot is ready.

| Update | IP bytes now | IP bytes, release 1 | Seconds now | Seconds, release 1 | Target, s |
|---|--:|--:|---|---|--:|
| One file | 2.7 KB | 4.3-4.9 KB | 0.57, 0.59, 0.58 | 2.76, 2.55, 2.71 | 0.8 |
| Edited Python | 2.9-3.0 KB | 5.4-5.7 KB | 0.51, 0.46 | 3.21, 3.15, 2.51 | 3.5 |
| Edited C++ | 48.3-48.6 KB | 55.1-55.4 KB | 2.65, 2.81, **3.89** | 4.28, 4.18, 4.82 | 3.5 |
| Edited C++, Go and Python | 71.5-71.7 KB | 82.5-83.0 KB | 3.49, **3.59, 4.03** | 4.74, 4.37, 5.32 | 3.5 |
| Three CUDA libraries, 18 MB | 0.76 MB | 8.61-8.62 MB | 14.4, 14.4, 19.3 | 48.6, 46.7, 49.1 | |
| Model with a merged rank-8 adapter, 8 MB | 1.04 MB | 4.81-4.82 MB | 10.5, 10.3, 12.0 | 22.1, 22.3, 22.3 | |
| Model with rescaled rows, 8 MB | 0.45 MB | 3.87 MB | 4.9, 4.9, 5.6 | 17.6, 17.5, 18.3 | |
| First pull of those CUDA libraries | 6.65, **10.5, 10.7 MB** | 12.0-12.1 MB | 29.9, **44.7, 47.8** | 52.3, 51.7, 51.4 | |

The first four rows update the 1.2 GB image on 8 robots; its three C++ libraries have debug information. The others have one robot on 2 cores.
The image and the models use new seeds, and the models are **synthetic** float16 matrices. The CUDA libraries are `libnppicc`, `libnppim` and `libnppitc`
of NPP 13.0.1.2 and 13.0.3.3, **on which the codec was tuned**. The first pull has no target here; its worse runs are in bold. It starts at the push, without waiting until the
registry has [modelled the image](../docs/internals/deltas.md#new-content).

In the third run of each commit, the machine's host was contended, and a timeout shortened to about 160 s interrupted the verification of the last code build
that had been timed. "Now" therefore has two Python runs. After every other update, every robot reported the image, and one or two mounted trees
equalled containerd's (umoci's for release 1).

### Incompressible data

20 MB of random bytes to two or three robots, in the same runs. The targets are those of [difficult networks](../docs/benchmarks/uplink.md#difficult-networks).

| Mbps/RTT/loss, queue | IP bytes / change now (target 1.12) | Release 1 | Seconds now | Seconds, release 1 | Target, s |
|---|--:|--:|---|---|--:|
| 2/600/1%, 50 ms | 1.098-1.103 | 1.544-1.555 | 89.6, 88.9, 89.1 | 92.9, 92.9, 92.7 | 96 |
| 2/600/1%, 2 s | 1.092 | 1.087 | 89.3, 88.9, 89.3 | 91.4, 91.4, 91.3 | 96 |
| 5/300/1%, 2 s | 1.097-1.100 | 1.097-1.100 | 37.0, 36.9, 37.6 | 37.8, 38.0, 38.1 | 38.4 |
| 5/800/1%, 50 ms | 1.111-1.113 | 1.250-1.279 | **44.5, 45.5, 47.8** | 48.8, 51.7, 52.3 | 41.6 |
| 5/800/3%, 2 s | 1.114-1.116 | 1.118-1.120 | **49.4, 51.5, 52.3** | 48.1, 48.9, 49.0 | 41.6 |

The last link is **slower than with release 1**, by 3 to 7%. No download of either table added more than 238 ms of p95 delay (target 250; release 1: 299).

### Small updates

Seconds from a promotion until the last of 8 robots has the 1.2 GB image (seed 21), at commit fd1d313. Nodes, agents and the emulator share the 8 cores of an AMD EPYC virtual machine.
Mounted trees were not compared, and release 1 was not run beside these. The [journal](update-latency.md) has a timeline.

    sudo scripts/measure-scenario.sh scenarios/promoted-builds.toml inputs/corpus bin/wisp-lab bin/wisp 0-7 0-7

| Promoted update | IP bytes | Target | Seconds |
|---|--:|--:|---|
| Edited C++, Go and Python | 47,982 | 2.5 | **3.9** |
| Edited C++ | 55,537 | 2.5 | **2.9** |

The machine's speed varies. An hour earlier, at 48134dc, the C++ edit took 2.4 s; a regression since then is not excluded.

For the tail, five sites of 8 robots on those 8 cores each received 20 pushes of an image of one file:

| Change, 100 samples | Median | p90 | p99 |
|---|--:|--:|--:|
| 3 bytes | **0.82** | 0.95 | 1.94 |
| 45 KB of random data | 1.17 | 1.53 | 2.27 |

### The cost of verified pushes and starts in release 3

The 12 GB image (`wisp-lab corpus --size large --seed 3`), in three alternating runs of commit 3580508 and release 2 on an otherwise idle 32-core AMD EPYC VM.
Three nodes and the robot's loop filesystem share one disk. Starts use 4 threads, and are repeated three times in each run, while the nodes still encode the image.

    sudo scripts/measure-commands.sh bin/wisp LAYOUT WORK_DIRECTORY push pull start
    go test ./internal/registry/packstore -run '^$' -bench SmallCommit -benchtime 300x

| Operation | 3580508 | Release 2 |
|---|--:|--:|
| Push of a 3% build, without a local cache | 15.1-16.9 s | 9.4-10.1 s |
| Commit of a small pack | 4.2-4.3 ms | 3.6-4.0 ms |
| First start after a mount | 27-30 s, 46-52 CPU s | 0.42-0.47 s |

Updates of the 1.2 GB image (seed 47) on 8 robots behind 2 Mbps, 600 ms and 1% loss, in three alternating runs on the same kind of machine.
Meanwhile, 4 other cores ran the `Start` benchmark of `internal/lab/runtimes` with warm caches; one of its runs for release 2 exceeded the 170 s timeout.

    sudo scripts/measure-scenario.sh scenarios/pushed-builds.toml LAYOUT bin/wisp-lab bin/wisp 0-7 8-23

| Operation | 3ec470d | Release 2 |
|---|--:|--:|
| One file: IP bytes | 2,682 | 2,673-2,725 |
| One file: seconds | 0.51-0.52 | 0.51-0.52 |
| Code build: IP bytes | 71,703-72,181 | 71,642-71,756 |
| Code build: seconds | 3.42, 3.98, 3.56 | 3.41, 3.42, 3.42 |
| Code build: CPU seconds of the nodes | 13.7-15.3 | 12.0-12.4 |
| `wisp run` with 180,000 files while the agent runs: median seconds | 0.61-0.71 | 0.16-0.17 |

At f6fd7ae, one run of the code build took 72,849 bytes and 3.31 s, and two of release 2 took 71,652-71,704 bytes and 3.31-3.56 s. The other three timed out on a busy host.
On a loaded machine, `ctr run` of an image with 180,000 files took 1.8 s instead of 0.2, and ten at once 3.7 s instead of 0.6.

### From a push to the start, before and after its changes

| Seconds | Now | Before [the changes](push-to-start.md) |
|---|--:|--:|
| Push | 6.8, 4.5, 5.2 | 8.0, 6.3, 6.2 |
| Then until the last robot is ready | 8.0, 10.8, 11.1 | 5.9, 10.8, 11.5 |
| Start | 0.4, 0.5, 0.5 | 0.5, 0.5, 0.5 |
| Total | 15.2, 15.8, 16.8 | 14.4, 17.5, 18.1 |

Three alternating runs of `measure-push.sh push` before two replicas were read instead of three: one changed file took 6.7, 5.2 and 5.5 s, against 7.3, 6.7 and 7.3 s with release 3.

### A lone robot with one core

5 Mbps and 300 ms, pushed with nothing precomputed, on the 8-core machine. One verified run each.

    scripts/make-layout.sh layout pairs/heldout/cuda-npp/{old,new}
    sudo scripts/measure-scenario.sh scenarios/lone-robot.toml layout bin/wisp-lab bin/wisp 0-6 7

| Download | IP MB | Seconds | Release 1: IP MB | Its seconds | Its bytes' time on the link |
|---|--:|--:|--:|--:|--:|
| NPP update | 10.4 | 142 | 104.9 | 261 | 168 |
| cuFFT update | 47.3 | **98** | 53.0 | 105 | 85 |
| cuDNN update | 34.5 | **396** | 232.4 | 561 | 372 |
| First pull of NPP, started at the push | 73.2 | 182 | 127.4 | 206 | 204 |

The three nodes shared 7 cores. Release 1's four runs overlapped, and all their nodes shared 4 cores, so its time alone lies between the last two
columns. The target is to be no slower than release 1; that is **not shown** for the times in bold.
The first two rows are from commit 81bede6. The others are from 23f2f41, with `GOMAXPROCS=4` for the nodes; without that, at 81bede6, cuDNN took **549 s**.

### Shared decoding

| Update | Target | Now | Release 1 |
|---|---|---|---|
| Code build, switched 100 Mbps: seconds | Half | **15.3, 14.1, 13.8** | 18.6, 16.6, 18.2 |
| The same: CPU seconds of all agents | A third | **45, 43, 41** | 112, 96, 102 |
| Code build, shared 50 Mbps: seconds | No slower | 15.7, 16.8 | 18.9, 20.5 |
| Code build, shared 5 Mbps: seconds | No slower | 17.6 | 20.2 |
| cuDNN, promoted | 240 s | **277 s**; 207 s at 48134dc | |
| cuDNN, pushed | 240 s | **309 s** | |
| cuDNN, pushed to one robot with 2 cores of its own | 432 s, half of the best patch's link time | 338 s | |

### Deltas of releases 1 and 2

| Update | Wisp | Release 1 | Best other tool | Wisp / release 1 | Wisp / best | Encode CPU s | Decode CPU s | Release 1 decode CPU s |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| archives-jar | 76,547 | 76,547 | 495,872 hdiffz | 1 | 0.154 | 2.0 | 0.6 | 0.8 |
| archives-tgz | 969 | 969 | 8,849,552 hdiffz | 1 | 0.000109 | 9.1 | 3.7 | 4.2 |
| archives-wheel | 14,478 | 14,478 | 271,449 zstd | 1 | 0.0533 | 0.6 | 0.2 | 0.1 |
| compressed-lz4 | 127,891 | 2,328,070 | 3,008,224 hdiffz | 0.0549 | 0.0425 | 7.8 | 2.3 | 14.3 |
| compressed-zstd-debug | 22,631 | 2,763,722 | 2,816,504 hdiffz | 0.00819 | 0.00804 | 2.0 | 0.5 | 2.3 |
| conda-patch | 289,370 | 301,693 | 793,312 hdiffz | 0.959 | 0.365 | 12.0 | 3.6 | 3.2 |
| cuda-cufft | 44,491,561 | 50,033,917 | 49,942,788 hdiffz | 0.889 | 0.891 | 54.9 | 14.7 | 15.4 |
| cuda-cusolver | 7,599,795 | 88,223,931 | 132,896,540 hdiffz | 0.0861 | 0.0572 | 258.6 | 90.1 | 80.1 |
| cuda-cusparse | 5,752,885 | 127,826,100 | 128,506,480 hdiffz | 0.045 | 0.0448 | 251.6 | 84.7 | 76.9 |
| cuda-cusparse-lz4 | 4,058,822 | 30,849,185 | 33,165,912 hdiffz | 0.132 | 0.122 | 141.2 | 55.4 | 97.0 |
| cuda-cutensor | 25,764,216 | 179,575,067 | 162,727,592 hdiffz | 0.143 | 0.158 | 499.6 | 185.2 | 313.3 |
| cuda-nvjpeg | 150,203 | 2,258,958 | 2,391,980 hdiffz | 0.0665 | 0.0628 | 7.5 | 2.3 | 3.6 |
| cxx-amd64-debug | 21,661 | 22,815 | 356,471 bsdiff | 0.949 | 0.0608 | 1.2 | 0.4 | 0.5 |
| cxx-amd64-stripped | 3,708 | 3,708 | 25,570 presage | 1 | 0.145 | 0.2 | 0.1 | 0.1 |
| cxx-arm64-debug | 19,720 | 21,502 | 360,307 bsdiff | 0.917 | 0.0547 | 1.1 | 0.3 | 0.5 |
| cxx-arm64-stripped | 3,643 | 3,643 | 29,900 bsdiff | 1 | 0.122 | 0.2 | 0.1 | 0.1 |
| debian-amd64 | 128,281 | 128,281 | 1,130,864 presage | 1 | 0.113 | 5.0 | 1.7 | 1.7 |
| debian-arm64 | 125,152 | 125,152 | 1,356,308 hdiffz | 1 | 0.0923 | 4.7 | 1.6 | 1.9 |
| go-arm64 | 197,781 | 197,781 | 912,724 hdiffz | 1 | 0.217 | 4.4 | 1.9 | 2.0 |
| go-default | 444,514 | 445,296 | 1,312,472 presage | 0.998 | 0.339 | 12.5 | 4.8 | 5.8 |
| go-stripped | 239,723 | 239,723 | 515,712 presage | 1 | 0.465 | 5.3 | 2.0 | 2.2 |
| regnet-adam4-f16 | 7,737,201 | 8,334,958 | 14,513,220 hdiffz | 0.928 | 0.533 | 10.8 | 2.4 | 1.0 |
| regnet-adam4-onnx-int8 | 1,904,144 | 2,200,485 | 4,794,560 hdiffz | 0.865 | 0.397 | 7.8 | 1.7 | 6.8 |
| regnet-head-onnx-f16 | 979,991 | 8,884,957 | 14,910,492 hdiffz | 0.11 | 0.0657 | 4.5 | 1.3 | 1.3 |
| regnet-sgd-onnx-f16 | 8,104,567 | 11,083,430 | 15,046,820 hdiffz | 0.731 | 0.539 | 10.1 | 2.8 | 1.1 |
| transformer-adam4-bf16 | 4,293,495 | 5,306,687 | 9,549,324 hdiffz | 0.809 | 0.45 | 7.3 | 2.3 | 1.2 |
| transformer-adam4-f16 | 6,979,262 | 8,022,543 | 12,728,549 bsdiff | 0.87 | 0.548 | 8.3 | 2.5 | 1.0 |
| transformer-adam5-f16 | 4,695,413 | 5,908,533 | 9,239,828 hdiffz | 0.795 | 0.508 | 7.8 | 2.3 | 1.0 |
| transformer-adam5-f32 | 16,687,401 | 17,748,888 | 26,597,964 hdiffz | 0.94 | 0.627 | 8.3 | 3.0 | 1.2 |
| transformer-adam5-f32-f16 | 16,688,342 | 23,657,372 | 35,967,752 hdiffz | 0.705 | 0.464 | 9.4 | 3.3 | 2.9 |
| transformer-lora-f16 | 1,554,281 | 7,445,782 | 12,849,767 bsdiff | 0.209 | 0.121 | 5.6 | 1.6 | 1.0 |
| weights-bf16-finetuned | 1,016,586 | 1,814,684 | 2,741,445 bsdiff | 0.56 | 0.371 | 5.6 | 0.9 | 0.5 |
| weights-f16-finetuned | 1,706,847 | 3,387,037 | 4,964,284 hdiffz | 0.504 | 0.344 | 5.9 | 1.1 | 0.6 |
| weights-f32-finetuned | 6,853,253 | 10,457,249 | 16,389,588 hdiffz | 0.655 | 0.418 | 7.3 | 1.8 | 0.7 |
| **CUDA** | 87,817,482 | 478,767,158 | 509,631,292 | 0.183 | 0.172 | 1213 | 432 | 586 |
| **Models** | 79,200,783 | 114,252,605 | 180,293,593 | 0.693 | 0.439 | 99 | 27 | 20 |
| **Other** | 1,716,069 | 6,673,380 | 22,235,241 | 0.257 | 0.0772 | 68 | 24 | 40 |
| **Total** | 168,734,334 | 599,693,143 | 712,160,126 | 0.281 | 0.237 | 1380 | 483 | 646 |

The tuning pairs:

| Update | Wisp | Release 1 | Best other tool |
|---|--:|--:|--:|
| cuDNN 9.19 to 9.20 | 32.8 MB | 219.9 MB | 215.9 MB |
| NCCL 2.26.2 to 2.26.5 | 6.45 MB | 72.2 MB | 50.5 MB |
| cuBLAS and cuBLASLt 12.9.0 to 12.9.1 | 2.59 MB | 66 MB | 67.7 MB |
| NPP 13.0.1 to 13.0.3 | 9.88 MB | 99.4 MB | 100.8 MB |
| cuRAND 10.4.1 to 10.4.2 | 257 KB | 1.62 MB | 1.79 MB |
| libtorch 2.7.0 to 2.7.1, CPU | 159 KB | 1.23 MB | 470 KB |
| Ceres, 429 MB with debug information: one commit; ten days | 135 KB; 2.15 MB | 1.01 MB; 15.2 MB | |
| First pull of libtorch, OpenCV and PCL | 72.7 MB | 137.7 MB | 92.1 MB (`xz -9e`) |
| ResNet-18 in float16: three full fine-tunes | 7.1, 9.5, 11.0 MB | 9.2, 11.7, 12.7 MB | |
| A vision transformer in float16: two full fine-tunes | 2.1, 3.9 MB | 4.6, 6.7 MB | |
| A 2 MB PNG map with an edited square | 9.7 KB | 1.38 MB | 1.50 MB |

### Restarts and metadata operations of releases 1 and 2

A 3-node cluster on the loopback of an idle 32-core machine: median and range of 3 alternating runs, at 581ed7f and 72605c2.
The restarts are those of `go test ./internal/registry/server -run '^$' -bench Restart`. Every start copies the metadata database,
verifies it and writes it again entry by entry. The last three rows differ by less than their ranges.

| Operation | Release 1 | Now |
|---|---|---|
| One node restarts, nearly empty | 0.13 s (0.10 to 0.13) | 0.17 s (0.16 to 0.21) |
| All nodes restart, nearly empty | 0.21 s (0.20 to 0.22) | 0.42 s (0.36 to 0.55) |
| One node restarts, 200,000 records of 800 bytes | 1.6 s (1.6 to 3.7) | 3.3 s (2.6 to 3.6) |
| All nodes restart, 200,000 records of 800 bytes | 2.6 s (2.5 to 3.0) | 7.5 s (6.1 to 7.7) |
| `wisp push` of 1 MB, mean of 50 | 97 ms (89 to 103) | 97 ms (96 to 111) |
| A tag read, mean of 5,000 in sequence | 1.3 ms (1.2 to 1.5) | 1.3 ms (1.1 to 1.9) |
| A tag move, mean of 1,000 in sequence | 7.0 ms (6.2 to 8.0) | 9.0 ms (6.1 to 11.2) |

### Pairs that formed as a new generation

Every run of `go test ./internal/registry/cluster -run '^$' -bench PairStall -benchtime 1x`, with records of 400 bytes. All members share one process on 8 threads,
and **the machine was overloaded**, at load averages of 60 to 330 on 32 cores. The earlier build formed each pair as a new generation, and had its limit of 128 MiB lifted. Two further runs of it at 300 MiB did not end within 150 s.

| Longest wait of a write, with one of three nodes down | As a new generation | Now | Target |
|---|---|---|---|
| The pair forms, 100 MiB | 4.4, 5.3, 5.4 s | 0.04, 0.09, 0.33 s | 5 s |
| The pair forms, 300 MiB | 14.9 s | 0.08, 0.30 s | 5 s |
| One of its nodes restarts, 100 MiB | 4.3, 5.3, 5.6 s | 5.1, 5.1, 10.3 s | 5 s: missed |
| One of its nodes restarts, 300 MiB | 14.0 s | 15.8, 17.7 s | 5 s: missed |

### Zones, before and after

Three alternating runs of commits 4f61240 and 7bdbbbc on a 32-core AMD EPYC VM, with data in memory. The host was busy during the third pair. Cells give the range of nine samples.

Five nodes in three zones (2, 2, 1) ran in network namespaces, with 80 ms added between zones. The command ran beside the node that it used, and pushed 200 KB of new random bytes.
The earlier commit had the same network, but no zones.

| Node | `wisp tag set`, before | Now (target 0.8 s) | `wisp push`, before | Now (target 2 s) |
|---|--:|--:|--:|--:|
| The Raft leader | 1.0-1.5 s | 0.20-0.37 s | 2.1-3.1 s | 1.2-**2.3 s** |
| One of two in another zone | 2.7-3.5 s | 0.37-**0.81 s** | 5.0-7.1 s | **2.3-3.1 s** |
| The only one in its zone | 3.0-3.4 s | 0.49-0.72 s | 5.5-7.1 s | **2.5-3.0 s** |

Three nodes of 4 threads held 500,000 **synthetic packs of one small object**. CPU seconds are those of all three, with their background work.

| Operation | Before | Now | CPU seconds, before | Now |
|---|--:|--:|--:|--:|
| `wisp cluster status` (target 2 s) | 6.1-12.0 s | 1.3-2.0 s | 21-41 | 8-14 |
| One node's repair scan | 9.3-19.3 s | 2.8-3.8 s | 28-55 | 10-22 |

### One bad node

Three nodes of 2 cores and a client, each on its own virtual machine. `scripts/measure-stalls.sh bin/wisp SECONDS` repeats `tag get`, `tag set`, a push of 1 MB and
a pull, which normally take 0.06, 0.15, 0.3 and 0.6 s. The faults come from outside. Builds of the hour before commit 7b7e3ee.

| Fault | Target | Longest command |
|---|---|---|
| One node is silent | 0.5 s more | 0.1 to 0.3 s more; **1.4 to 3.3 s** as it falls silent, and **3.4 to 3.8 s** while the others form a pair (three times) |
| The Raft leader's disk has 20 IOPS | 5 s | 2.9 s at the start, then as usual (once) |
| The Raft leader has 500 ms of added delay | 5 s | 4.2 s at the start, then 2.5 s (once) |
| A node is partitioned from the others for 30 s, and returns | 5 s | 4.0, 4.1, 4.3 s |
| One node is down for 30 s and another restarts, after about 1,000 pushes | 5 s | 3.1, 3.6, 3.8 s |
| The same after about 2,000 pushes; tag commands only, because the disks were full | 5 s | 3.9, **5.3, 5.5, 5.6, 5.6, 6.3 s** |

`wisp-lab faults --schedule slow-failover` injects slow disks, slow links and partitions. Alone on 8 cores (seed 3, commit b652414), its 12 faults stalled a push or pull for at most 4.1 s.
With three runs at once on those cores, one partition among 31 faults stalled a pull for **5.6 s**. `slow-nodes` checks the other promises, and had no violation in 24 faults.

`scripts/measure-transfers.sh bin/wisp 1500` pushes and pulls 1.5 GB of random files, on the same machines. The target is 1.3 times as long, for 12 GB, which was not run.

| Bandwidth of the nodes | Push, s | Pull, s |
|---|---|---|
| 600 Mbit/s each, at b652414 | 45.0, 45.1 | 53.7, 53.2 |
| One at 100 Mbit/s, just before e1e6f47 ([difference](slow-nodes.md#a-sixth-of-the-bandwidth)) | 53.6, 33.5, 40.0, 30.2, 35.9, 31.0 | 63.2, 54.4, 56.2, 52.4, 66.3, 55.9 |
| The same at e1e6f47, with nearly full disks | 32.1 | **87.3** |

### Fault runs of releases 2 and 3

At 6a49ae71, 100,000 simulated workloads of plain use had no violation: 20,000 from seed 7700000, and 80,000 from seed 7800000
(`GOGC=800 go test ./internal/agent/site -run SimulatedReleasesCost -first-seed SEED -schedules N -timeout 0`). At 3f854cf7, neither had 28,000 schedules of `SimulatedFaultsCost`.

At 6a49ae71, nine runs of `overlapping-releases` and `overlapping-damage` from seed 443000 had 136 faults (**target: 500**), and no violation of `single-transfer`.
With 14 runs at once and a load average above 100 on 32 cores, **two** of them (seeds 443001 and 443005) missed the time limit of `contained-damage` by 3 s.

`wisp-lab faults --duration 90s --schedule NAME` ([method](../docs/internals/fault-testing.md)), at commit 5b51fc4, on virtual machines of 8 cores. Damage and failover
schedules ran with `--parallel 1`, the others with 2. The [journal](fault-runs.md#the-check-of-release-2) has the failures' traces, and the runs at earlier commits.

| Schedules | Faults | Violations |
|---|--:|---|
| `sites`, `delta-sites`, `overlapping-releases`, `retention`, `robot-power-loss`, `site-power-loss`, `concurrent-pulls`, `corrupt-segments` | 955 | 0 |
| `robot-damage` | 82 | 0 |
| `overlapping-damage` | 60 | **1** of `single-transfer`: 22.6 MB for 15.5 MB, because the site resumed a cancelled build |
| `node-damage`, `backup-damage` | 41 | 0 |
| `fleet`, `clock-jumps` | 65 | 0 |
| `failover`, `slow-failover` | 16 | 0 |
| The other 11 | 616 | 0 |
| `wisp-lab record` on seven machines: power losses, between which disks were slow | 39 | 0 |

At 3878804, each schedule ran once for 60 s from seed 89300000 on a loaded machine: 633 faults, and no violation.
At load averages above 120 on 32 cores, **three** runs of `overlapping-damage` missed the time limit of `contained-damage` by 2 to 5 s ([journal](fault-runs.md#overlapping-schedules-on-saturated-processors)).
At 3580508, 63 fuzz targets ran for 10 minutes each without finding a bug. One failed on its outdated oracle, and one reported only its deadline.

`go test ./internal/lab/powerloss -cuts 200 -robots 12 -seed 3 -hook-timeout 20s`, at 6a4e16d, cut the power 329 times, 206 of them inside the
activation of a release or a self-update, without a violation ([journal](power-loss.md)).

`wisp-lab mutate --seed 74000000` detected the removal of `object-fsync` and of `directory-fsync` after release 2, and of the other 10 guards at def5f10.
At 68c9625, 100,000 simulated collection schedules from seed 82000000 had no violation.

## Release 1's figures

These were measured at release 1 or at earlier commits, and not since. They are the best available, but the download protocol, the site
coordination, the codecs and the robot's store have changed. IP bytes here exclude packets that a full queue dropped.

### Site updates and failures

One site behind 2 Mbps, 600 ms RTT and 1% loss, with the 1.2 GB image (seed 11) and three registry nodes, on a 32-core AMD EPYC, at commit 286321a.
Each name is a file in `scenarios/`, for `wisp-lab run`. For a build with edited C++, Go and Python, **one** robot's layer pull from docker-registry 2.8.2,
without TLS, takes 24.4 MB and 113.9 s (`BenchmarkLayerPull`, one run).

`update`, 30 robots, one run:

| Step | Target | IP bytes | Seconds |
|---|---|--:|--:|
| 30 MB of incompressible files | 1.12 x the bytes, 1.35 x the floor | 32,551,000 (1.085 x) | 134.6 (1.12 x) |
| An empty robot joins | No file content | 6,143 | 4.3 |
| Rollback | No file content | 1,593 | 0.8 |

`leader-takeover` and `leader-takeover-lossy` (seed 1): 16 sites of 3 robots lose their leader during the 30 MB update. The limits are
1 MiB and 10 s more than a control site. Three runs at commit 4f60e06 on an otherwise idle 32-core AMD EPYC, side by side with the two node scenarios.

| Link | Extra seconds, paused | Killed without a TCP reset | Most extra payload |
|---|---|---|--:|
| 600 ms, 1% | 3.1 2.8 4.1 5.3 4.5 4.1 4.2 3.0 | 4.5 3.2 3.4 5.8 3.8 3.6 3.5 2.8 | 989,922 |
| | 4.6 4.1 4.2 5.1 4.3 5.3 4.7 4.7 | 4.3 3.5 4.2 4.6 5.8 4.4 4.6 4.0 | 988,092 |
| | 3.9 3.0 3.5 4.8 4.1 3.9 3.8 3.6 | 7.0 3.4 4.2 5.2 4.5 4.1 3.8 3.7 | 993,067 |
| 800 ms, 3% | 6.1 5.1 5.3 4.3 4.4 7.0 4.6 5.2 | 4.6 6.5 5.6 5.6 5.8 5.9 4.2 6.7 | 991,970 |
| | 7.9 5.9 6.9 9.3 4.9 9.2 5.2 5.6 | 7.0 6.1 9.6 4.9 4.9 6.4 5.3 9.2 | 1,037,071 |
| | 6.9 5.3 7.2 **10.03** 6.7 9.2 9.0 6.3 | 6.2 6.9 7.8 6.0 5.3 8.0 5.3 9.0 | 1,022,167 |

At a later commit, three runs at 800 ms on 4 cores, with one 30 MB file, had maxima of 7.1, 8.8 and **11.4 s** (journal/takeover.md).
At 826396b, one run of each scenario (seed 11) cost 3.6-5.8 s and at most 986,569 bytes at 600 ms, and 2.9-6.7 s and 1,023,715 bytes at 800 ms.
[Takeovers with the current pacer](../docs/benchmarks/sites.md#failures-and-scheduling-at-a-site) have higher maxima at 800 ms.

`node-pause`, 12 sites at 600 ms and 1%: the paused node's sites took 5.4-8.2, 5.1-6.7 and 4.2-5.4 s and at most 106 KB more than the
fastest site. `node-failure` (SIGKILL, 30 robots) took 137.8, 138.4 and 137.8 s and 30.43 MB; sites of 3 robots without a fault took 133-135 s.

### One site's overhead

`scenarios/control-traffic.toml`: 2 Mbit/s, 600 ms, 1% loss, one run at commit dac2372.

| Measure | Target | 4 robots | 30 robots |
|---|---|--:|--:|
| IP bytes / payload, 30 MB | 1.10 | 1.076 | 1.077 |

`dropped-connection`: a site whose idle connection was silently dropped is ready after 83.7-88.5 s (two runs of two sites).

### Registry load

`scenarios/fleet/registry-load.sh`: **load generators** over loopback on an idle 32-core AMD EPYC machine, nodes pinned to 4 cores each,
one connection per client. One run at commit `e1e4c46`.

| Measure | Target | Result |
|---|---|---|
| 2,400 clients fetch a 180,000-entry manifest | 60 s, 4 GiB | 16.1 s (p99 12.9 s), node RSS 383 MiB |
| Egress with one of 3 nodes down, 1,250 paced clients | 4 Gbit/s | 4.4 Gbit/s on 3.7 cores; 13.6 Gbit/s unpaced |
| Tag reads at the server, the 1,250 simultaneous first reads included | 99% within 50 ms | All 7,102 at 4.4 Gbit/s; 99.6% unpaced |
| 19,000 clients on two nodes limited to 4,096 connections each | `Retry-After`, no crash | 27,355 refusals, all done in 56 s, RSS 1,067 MiB |

At commit `6c7dafd`, nine paced runs of 4 s had 99.7% to 100% of their reads within 50 ms. Three unpaced runs had **98.1%**, 99.2% and 99.5%.
During the overload, one tag read took 32 s at the client.

The generators take no lease and are not paced by the registry. [Real sites cost more](../docs/benchmarks/registry.md#serving-sites).

### Large images

The image has 12.0 GB in 177,237 files and 21 gzip layers (`wisp-lab corpus --size large --seed 3`). The registry, client and agents
shared 8 cores, at raised priority, of a 32-core AMD EPYC VM whose load average was 30 to 360. `wisp push` had 8 threads, and nodes and
agents 4. The first robot's ext4 filesystem was on the VM's disk, with direct I/O; the registry and second robot were in memory.
Of three runs, the first two had three registry nodes. The third had one after its pushes, and shared its cores with the uplink scenario.

    sudo scripts/measure-commands.sh bin/wisp LAYOUT WORK_DIRECTORY

| 12 GB image | Target | Result | CPU s (client or agent) |
|---|---|---|--:|
| First push | 120 s | 66, 55, 87 s | 179-185 |
| Push of a 3% build without a cache | 20 s | 13.8, 11.9, 14.3 s | 56-59 |
| First pull, unshaped, including the registry's encoding | | 143, 89, 110 s | 128-150 |
| Last byte to ready: first pull | 5 s | 2.3, 1.7, 1.9 s | |
| Last byte to ready: all code rebuilt, in 380 KB | 5 s | 2.3, 2.3, 2.2 s | 10-11 |
| Last byte to ready: 300 MB of new files | 5 s | 1.1, 0.8, 0.7 s | 7-8 |
| Fill from a peer at 1,000 Mbps, two runs | 80% of LAN rate | 53, 87 s: content at 183% and 110% of the rate; the 4.3 GB on the wire at 66% and 40% | 77, 101 |
| Agent RSS, idle | 64 MiB | 46-56 MiB | |
| Agent RSS, peak: first pull; updates | 384 MiB | 329-340; 198-252 MiB | |
| `verify`; `export` | | 17; 23 s | 39; 55 |
| `archive save`; `load` | | 39; 22 s | 57; 67 |
| `backup create`; `backup verify` | | 63; 12 s | 179; 40 |
| `status`; `diff` (cached); `gc` (no deleted version); `fsck` | | 0.03; 0.6; 0.8; 16 s | |

A node's RSS peaked at 2.8 GiB. Other sources, one run each without a local cache:

| Source | Target | 3% build |
|---|---|---|
| `oci-archive:` (46 MB uploaded) | 20 s | 3.2 s |
| `docker-archive:` with uncompressed layers, scanning every layer | 20 s | 9.6 s |
| `rootfs:` | 20 s | 9.8 s |
| One gzip layer of 12 GB, which one core inflates | 20 s | **35 s, missed** |
| `skopeo copy`, two different builds; the first push took 44 s | 20 s | 2.7, 3.5 s |

300 MB of new files to 4 robots behind 2 Mbps, 600 ms and 1% loss (`wisp-lab run scenarios/large-update.toml`, one registry
node, one run) took 1,307 s, which is 1.09 times the floor, and 1.084 IP bytes per changed byte. The added p95 delay was 133 ms.
One robot's mounted tree of 202,767 paths was compared with umoci's, and was equal.

### Growth with the file count

Files of about 100 bytes (`wisp-lab corpus --small-files N`), one run. Each cell is wall time, CPU time and peak RSS.

| Operation | 180,000 files | 1.8 million files |
|---|---|---|
| First push | 3.3 s, 6.1 s, 497 MiB | 40 s, 57 s, 2,725 MiB |
| Push of a 3% build | 2.3 s, 3.7 s, 413 MiB | 25 s, 37 s, 2,360 MiB |

Growth is about linear.
With 1.8 million files the idle agent held 57-87 MiB.

`scripts/measure-maintenance.sh`, pinned to 4 cores of a shared machine, with one node and the backup in memory:

| Operation | 180,000 files | 1.8 million files |
|---|---|---|
| `gc`, wall time (3 runs) | 0.40-0.44 s | 3.4-4.1 s |
| `backup create`, CPU (1 run) | 18 s | 186 s |
| `backup verify`, CPU (3 runs) | 5.9-6.1 s | 60 s |

### OCI pushes beside docker-registry

`wisp-lab corpus CORPUS --size medium`, then `wisp-lab oci CORPUS --wisp ./wisp`. skopeo 1.9.3 copies 21 builds of a 1.2 GB
image over TLS on loopback, to one docker-registry 2.8.2 without authentication and to three Wisp nodes, alternately, on one
idle 32-core AMD EPYC machine. Pushes have three runs; the collection and pulls have one.

| | docker-registry | Wisp | Ratio | Target |
|---|--:|--:|--:|---|
| All pushes (`--push-only`) | 20.0, 19.7, 20.1 s | 28.8, 28.2, 31.6 s | 1.44, 1.43, **1.57** | 1.5: met by the median |
| Disk per replica after a collection | 1,598 MB | 638 MB | 0.40 | 0.2: **missed** |
| Disk per replica before it | 1,598 MB | 2,252 MB | 1.41 | |
| Pull of the last build before the collection | 4.0 s | 3.3 s | 0.8 | |
| The same pull from layer recipes | 4.1 s | 7.4 s | 1.8 | |

Wisp's disk use counts a node's pack directory, without etcd. The first build alone takes 470 MB in docker-registry, which is
already 0.29 of the series. The collection, which converts the layers, took 55 s.
Measured on the files outside the registry, the strongest zstd level of the library would give 0.35, and deltas between
builds 0.34; neither is built.

### Backups and overlapping restarts

When a second of three nodes is killed within 150 ms of the first one's restart, it serves again after a median of 1.2 s and at most 3.3 s
(30 rounds on an idle machine, `go test ./internal/localcluster -run '^$' -bench Overlapping -benchtime 10x`).

`wisp backup` with the `medium` corpus (1.2 GB) and one node, single runs: the first backup took 11.8 s and 470 MB, the backup
after the next build 2.3 s (49 MB copied, the rest rehashed), and the restore 4.3 s.

## Whole fleets with release 2

`wisp-lab fleet` ([commands and verification](../docs/internals/fleet-testing.md)) on separate virtual machines of 8 cores, whose speeds differ by up to a factor of 2.
The **image has 50 MB, and the robots' disks are in memory**. Sites have 4 to 30 robots, start from mixed versions and follow 8 Zipf tags, which are promoted together.
Uplinks are 1-5 Mbit/s, 300-800 ms and 0-3% loss. A failing node is disconnected just before the tags move, loses power, and returns before the next step.
Every robot's result was verified after every step.

### 100,000 robots

`scenarios/fleet/100000-robots.toml`: 12,500 sites and 5 nodes, limited to 10,000 connections each. 573 robots in 70 sites are real agents. **The other sites are
[emulated](../docs/internals/fleet-testing.md#emulated-sites)**: their leaders run the agent's code, but their LANs and installations take no time. Updates are random bytes.
The lab's gateway and tunnels took about 1.3 cores of each node's machine. Cells show two runs of release 2.

| Update | Ready, p50 | Ready, p99 (target for 200 KB: 10 s) | Real agents, p99 | Longest reconnection (15 s) | Slowest `wisp fleet status` (2 s) | Transactions | Database (300 MB) |
|---|---|---|---|---|---|---|---|
| 200 KB, a node fails | 6.5, 7.5 s | **13.0, 20.7 s** | 13.2, 21.3 s | 7.4, 15.0 s | **3.8, 3.4 s** | 840, 951 | 174, 165 MB |
| 200 KB | 6.1, 5.7 s | **10.7, 10.5 s** | 11.7, 11.0 s | 3.9, 2.0 s | **4.9, 2.5 s** | 724, 710 | 213, 202 MB |
| 200 KB, another node fails, 90 to 100 s after the first | 7.3, 8.0 s | **13.1, 54.1 s** | 12.2, 42.9 s | 7.2, 9.2 s | **4.6, 4.3 s** | 868, 1,854 | 253, 227 MB |
| 10 MB, a third node fails; first run only | 213 s | 246 s | 216 s | **16.5 s** | **4.8 s** | 6,292 | **359 MB** |

The 10 MB update was limited by the nodes, at 4.0 Gbit/s. Their processes used **2.9 cores for each Gbit/s** (target 1.5), and up to 3.0 GiB of RSS at the ends of steps.
No host of sites was saturated for more than 1 s of a 200 KB update. The registry held 7 versions, **not the target's 40,000**.

The second run compacted the metadata every minute, which is reverted. In its third step, 4% of the sites had no standby connection, and a further node failed after 53 s.
The [fix](fleet-scale.md#what-12500-sites-cost-the-registry) was **not measured** on a fleet.

### 2,400 real agents

`scenarios/fleet/2400-robots.toml`: 300 sites and 3 nodes of 4 cores, one run of release 2. Builds are real, and promoted at least 10 s after their push.
Each of 80 hosts ran 30 robots. "Excess" is the time to ready minus 1.25 times the site's floor. "Saturated" is a host's time at 90% CPU or more.

| Build | Payload, p50 | Ready, p50 / p99 | Excess, p50 / p99 (target 5 s) | Saturated, median / worst host |
|---|--:|--:|--:|--:|
| All code, from 4 versions; a node fails | 116 KB | 9.2 / 15.6 s | 8.7 / **15.2 s** | 7 / 14 s |
| A package and C++ | 1.35 MB | 9.5 / 17.3 s | 3.6 / **11.9 s** | 4 / 19 s |
| All code and a model; another node fails | 164 KB | 3.4 / 9.8 s | 2.8 / **9.4 s** | 0 / 5 s |

**The hosts limited the first two steps**, which took about 2 CPU seconds for each robot. They did not limit the third: its p99 excess was 9.5 s on hosts that were never saturated.

![Robots ready over time](../docs/images/robots-ready.svg)

