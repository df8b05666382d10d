# Do three small nodes carry five years and 300 large downloads?

**Question.** docs/sizing.md promises that three nodes of 4 cores and 8 GiB serve 300 sites with one node down. Release 4 crashed inside that, with downloads at different positions and with long histories.
One machine cannot give the nodes, their disks and 300 GB of verified downloads separate resources, so this needs five.

**Method.** One run, of a build between ef4c1fe2 and cb8dd3d4, before the later changes of packs and the transport. Three virtual machines of 4 cores had one node each, and two of 8 cores the clients.

1. 10,950 pushes of one tiny file, each with a rollout to half of 300 sites, of which every sixth was completed: six a day for five years. Those sites had tokens, but no robots.
2. A push of 1.05 GB of random bytes to that tag. Each node was restarted in a control group of 8 GiB, and one was then killed.
3. Every 12 s for three minutes, `wisp-lab load` started 20 site leaders that download 1 GB as fast as they can, and 20 clients of 1 to 5 Mbit/s for eight minutes. Meanwhile one client pushed 2 MB every 4 s, and another read the tag's history and the status.

| Measure | Result |
|---|---|
| Downloads of 1 GB, with every segment verified | 300 of 300, in 341 to 638 s for each group |
| Exits of nodes, or allocations at the limit | None |
| Peak RSS of the two nodes; with page cache | 3.1 GiB; 3.4 and 4.3 GiB |
| Pushes | 178 of 178: median 1.1 s, slowest 2.8 s |
| Tag reads beside the saturated nodes | p99 0.87 s in the worst group, slowest 4.0 s |
| First read of the tag, 6 s after a node's start | 1.5 to 5.0 s, including the rest of its join |
| `wisp tag history`, 12,777 entries | 19 s when idle, and 38 to 134 s under that load |

**Not shown.** The round trip was 2 ms, so all downloads used TCP. The leaders were faster than real uplinks, which saturated the nodes but shortened the run. The clients neither decode nor store.
