# Modelling content without a base

**Problem.** A first pull of 614 MB of native libraries cost 137.7 MB, 1.5 times `xz -9e` (92.1 MB), because anything above 8 MiB used zstd.
The delta codec is far better, but a 12 GB image takes it hours of CPU time, and on a fast network decoding is slower than the link.

## The model

Ten windows of 16 MiB of libtorch_cpu, on a loaded machine:

| Encoding | KiB | MB/s |
|---|--:|--:|
| `xz -9e` of each window | 23,232 | |
| Window stream, fast level | 15,907 | 2.6 |

The default level saved another 15% on five of the windows, at 1.6 MB/s. One core would then finish later than release 1 does on a link of
5 Mbit/s, so the fast level stays. Windows of 32 MiB gained nothing (8,355,677 against 8,341,559 bytes for 64 MiB): the symbol table was full. A table of
16 MiB instead of 4 MiB gained 4.3% for 6% more time. All 614 MB then cost 72,677,557 bytes, 0.79 times `xz -9e`, and 223 CPU seconds to decode on that machine.

## Who gets which encoding

| Option | Why not |
|---|---|
| Choose for each request of a descriptor | Two leaders of one site could get different bytes for one part of one plan |
| Choose by the round trip that the registry sees | Proxies and load balancers hide it |
| A whole plan is quick until all its bundles are modelled | The first site, which downloads for hours, would gain nothing |
| **A variant of the plan, in which each bundle is fixed when a site first asks** | Chosen. It measures no link: a slow site is overtaken by the background, and a fast one overtakes it |

A variant is a few bytes beside its plan, and a choice is one record that names the objects of either encoding. The first record wins, as for
all artifacts. Bundles are prepared 12 ahead of a site, but choices are not, or a third of a 600 MB pull would be fixed as zstd at once.

The background first went through the bundles in order. On an overloaded machine it was slower than a link of 5 Mbit/s, so it only modelled bundles
that the site had already passed: that pull cost 130 MB. It now skips the bundles near a site, and works from both ends. The same pull, started at the push on
three nodes, then cost 88.0 MB, though the machine was also less loaded.

## Fast uplinks

A robot that was provisioned with a site token on a fast network, after the background had finished, was limited by decoding. The modelled encoding saves 31% of this
image's bytes for 50 times the CPU time, so four cores break even at about 27 Mbit/s. One run each of the 1.2 GB image on loopback, with 4 threads, at load averages of 85 to 130:

| First pull | Seconds | Robot's CPU s | MB |
|---|--:|--:|--:|
| With a pull token, which is the limit | 5.3 | 9.5 | 397 |
| With a site token, before | 185 | 475 | 274 |
| A new plan that takes the received bundles as [inputs](plan-inputs.md), once its bundles are cached | 59 | 130 | 339 |
| **A variant of the same plan** | 12.4 | 29 | 394 |
| The same for three robots of one site | 9.9 | | |

| Option | Why not |
|---|---|
| The round trip, or a probe | A shaped link can be near, and a probe costs every slow site bytes |
| A choice for each site and bundle | A metadata record for each |
| Sizes of both encodings in the signed plan, so that the leader decides alone | Nodes of release 3 would sign other bytes for the same ID, and a robot renews a retired signature only for equal bytes |
| A new plan with inputs | **Wrong guess.** The inputs became bases, so many executables turned into modelled deltas, which have no quick encoding |
| Downloading the begun bundles again as zstd | Faster still, but it breaks Single transfer |
| **The download is the probe** | Chosen. After 16 MiB within 2.5 s the leader requests a review, and gets a variant that keeps its begun bundles |

A slow site sends and receives nothing more, except one review when a new leader resumes a large plan. The threshold of 54 Mbit/s is twice the break-even, because
bytes are the main number. Most of the remaining gap is the decoding of the first 18 MB, which a smaller sample would shorten, and a policer's burst could then fill.
A site with a monthly budget, a limit for metered updates or `prefer_bytes` never switches.

The switch is reversed once a full window yields under 10 Mbit/s for 20 s. That uses a plan with inputs, which has the fewest bytes. With a link that fell from 100 to 8 Mbit/s,
the replacement began within 40 s, and the pull finished; its bytes were not counted. A download that began with a search of the site keeps its modelled plan, because a review computes another parent.

**xz cannot use this.** The [kernel modules](xz-streams.md) cost 0.7 MB and 92 CPU s, or 24.1 MB whole. That download ends before it can measure a link, and a whole one is
ready sooner only above 8 Mbit/s with four server cores, or 2 Mbit/s with one. On those links it would cost 35 times the bytes, so the default stays. These figures are computed, not measured again.

## Cost to updates

At first, a tag move started the modelling of its first pull 20 s later, whether or not a site needed one. For a 1.2 GB image that took about 750 CPU
seconds. Pushed builds were 1.0 to 1.6 s slower than in release 1 meanwhile, and up to 5 s slower where the agents shared the nodes' cores.

| Option | Result |
|---|---|
| Model only once a site requests the first pull | That site gets more zstd bundles: 88.0 MB above, against 72.7 MB. A site on a fast network would still start all of the work, and use none |
| Threads with nice 19 | Not built. Helper goroutines use other threads, a starved thread delays the Go collector for the whole node, and the job keeps its memory |
| Pause running jobs | Not built. Every codec would need a pause point, and the job keeps its memory |
| **Cancel running jobs; model while a site downloads, or after 2 idle minutes** | Chosen. Codecs already check their context, and a cancellation loses only one bundle's work for each encoder |

Every node sees a tag move, so all cancel before the update's first job arrives. They then refuse deferred jobs until 3 s after the last such job started.

Stopping when a site reaches the last bundle exposed a defect: its choices were shared by all later sites, so one robot on a fast network fixed
zstd for every bundle that was not yet modelled. Choices now belong to a *round*, which ends there. Choices for each site would cost a metadata
record for each site and bundle.

## Boundaries

A bundle ends after a file with a probability of the file's size divided by 6 MiB, drawn from the hash of its path, once it has 6 MiB. The hash of the content
would move the boundary with each edit. In a test with 4,000 files, one changed file yields at most 4 new bundles of about 30.

## Descriptors fix the encoding

A first pull of NPP at 5 Mbit/s, started at the push, cost 98 MB against 25 MB once modelled.
The site requested 8 descriptors ahead, about 60 MB, and each request fixes a bundle. For such plans it now looks only 2 MiB ahead, and the
background leaves 2 bundles to it instead of 4. The pull then cost 70 MB and 182 s instead of 207 s, with 6 background encoders instead of 9.

Not built: a choice of encoding by the site's cores. On a loaded machine, the modelled bundles of cuFFT and cuRAND decoded in 0.3 and 0.4 of their zstd
bytes' time at 5 Mbit/s, and those of NPP in about 0.9. A site would pay up to five times the bytes to save little time, and none on a slower link.
