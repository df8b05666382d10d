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

A robot that is provisioned with a site token on a fast network, after the background has finished, is limited by decoding. Seeding avoids that.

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
