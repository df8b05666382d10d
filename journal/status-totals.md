# Status of 50,000 sites

## The problem

Each reader of the fleet's state described every robot: the fleet page every 15 s, each scrape of the metrics, and `wisp rollout wait` in a loop.
With 100,000 robots in 50,000 sites that was 1.2 CPU s and 380 MB of garbage for each request, on the nodes that were also serving the release.
There was no summary, so the question "has it arrived" returned every robot. A node also wrote the reports of only 120 sites in 200 ms, so
five nodes needed 17 s for one round of reports.

## Options

| Option | Result |
|---|---|
| One owner node for each site's status, with checkpoints in packs | Not built. The versions that a site holds are collection roots and change with each release, so etcd keeps at least one write for each site, against 2.1 today. A pause, a pin and a collection would each need every owner |
| Owners as a cache only, over the records in etcd | Not built. It saves four fifths of 110 MB on five nodes, and makes a pause wait for the slowest of them |
| No records in memory; read pages from the node's etcd | Not built. A change of a rollout reads the robots of up to all sites inside its transaction, and takes 1.5 of its 2 s. Loading the table took 1.2 s |
| Totals that each write updates | A tag's move changes the count of every follower without any write, and nodes would compute totals that nobody reads |
| **A summary for each site, and their running sums, updated at a read** | Chosen |

A summary has a site's counts for each tag, and the distinct ways in which its robots are in contact. Whether a site is offline depends on the time, so that is evaluated at each
read, without its robots. A summary is outdated by a write of the site's record, a change of its enrollments, a change of a tag that it follows, any revocation, or a loss of writes.
A site with a record that matches none of its enrollments depends on other sites, and is described at each read.

A stale summary would let `rollout wait` succeed too early. So a seeded test compares the running totals with a new computation after each of 300 random changes.

## Measurements

`BenchmarkTargetFleet`, with four threads on a machine whose load average was 40 to 70. Times are means of five reads, without the network.

| Read | Before | After | Allocated |
|---|--:|--:|--:|
| Counts of a tag, as for `rollout status` | 670 ms | 2.5 ms | 0.5 MB |
| Totals, nothing changed | 670 ms | 15 ms | 7 MB |
| Totals, 5,000 sites changed | 670 ms | 33 ms | 29 MB |
| Totals, every site changed, as after a move of all tags | 670 ms | 245 ms | 225 MB |
| A page of 1,000 robots | | 18 ms | 10 MB |

I had expected the reports to be most of a node's memory. They are 110 MB, the summaries 16 MB, and the enrollments and tokens, which every request needs, 183 MB.
So each core node still holds every robot's last report. Dividing those would pay at about a million robots.

Reports are now written in several transactions for each interval, up to the same 256 KiB. That is about 600 small sites instead of 120, by calculation, at the same limit on bytes.

## With traffic, tags and five nodes

That benchmark had no tag records and no traffic counters, so it missed the largest costs. In a run with 50,000 sites on saturated nodes, the full list took 9 s at the median and up to 57 s.
In its profiles, 62% of `GetStatus` was the cost of each release, which visited every site for every tag. The benchmark now has both.

| Cause | Change | Gain |
|---|---|---|
| Each page made its linearizable reads in sequence | It has a [read barrier](read-barrier.md) | `--summary` with 80 ms between zones, median of nine: 1.91 to 0.35 s. That includes the mirrors' own reads |
| Tags times sites, and a status with labels for every site on every page | One pass over each site's own tags. Counters are read for 256 sites under one lock | The next table |
| A Go map with one session takes about 900 bytes, and the mirror of checkpoints kept a decoded copy | A slice with the map's encoding. The mirror keeps the encoded bytes | Traffic counters: 256 to 61 MB |
| A map of all sites for each of 32 baselines | Slices, and one map of indexes | 56 to 15 MB |
| Each zstd encoder of a list held 16 MB of history, 128 MB in a node's profile | A window of 256 KB | Not measured |

CPU milliseconds in three runs each, at load averages of 160 to 350. The last two runs of each ran side by side.

| Read | Before | After | Allocated MB |
|---|--:|--:|--:|
| Totals, nothing changed | 311, 540, 566 | 142, 113, 118 | 47 to 6 |
| Totals, 5,000 sites changed | 415, 631, 585 | 269, 183, 227 | 74 to 29 |
| Totals, every site changed | 1,436, 2,075, 1,954 | 1,886, 1,493, 1,488 | 320 to 246 |
| A page of 1,000 robots | 319, 537, 513 | 142, 111, 124 | 51 to 9 |
| All five pages, encoded | 3,698, 4,852, 4,659 | 2,855, 2,193, 2,261 | 660 to 403 |

A summary never depended on the counters, but read them. Without that, and with a list's counters read in chunks, "every site changed" fell from 1,265 and 1,030 ms to 1,078 and 844 ms, and all pages from
2,146 and 2,310 ms to 1,859 and 2,015 ms. Those runs were side by side at a load average of about 110, where all pages took 0.9 to 1.0 s on four threads, without the client's work.

**The full list still misses 1 s**, and the run with 50,000 sites was not repeated. Its limit is the encoding of 100,000 robots, about 0.55 CPU s here. Describing them takes about 1 s,
mostly in cache misses of map lookups, and the totals of five pages 0.6 s. Totals on only the last page would save a fifth, but need another field in the query. The sites' records remain 113 MB.
