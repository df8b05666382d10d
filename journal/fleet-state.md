# Fleet state

## The problem

In release 1 a robot was a name that a leader had reported. Whatever no leader reported did not exist, and whatever one had
reported existed for good. Operating it showed both halves:

| Case | Result |
|---|---|
| One site token on two LANs | The second LAN was not listed; `rollout wait` exited 0 with "2 of 2" of 4 |
| Restore | Followers that enrolled after the backup were missing: only a leader registered again |
| Four copies of one disk | One entry, four downloads |
| Rename, wipe, move | The old entry blocked `rollout wait`; revoking it revoked the live robot |

The page, the table and `rollout wait` also had three computations, which disagreed during rollouts and pins.

## Identity

The enrollment record is the list of robots, and a key has one record. Reports only add state to records.

| Question | Options | Choice |
|---|---|---|
| Table key | The key's digest; site and name | Site and name, as in release 1. Names must be unique at a site, which the table's key gives for free, and old data needs no migration. An index in memory finds a key's records; of the several that release 1 left after a rename, the latest write counts |
| Wiped robot | A suffix and a stale entry; take over the name | Take over, if the store location is equal. Only a never-enrolled store may do so: otherwise two live machines with one location would evict each other forever |
| Report of the former key | Trust names; add a key ID | 4 bytes per robot, once per session. Without it, the successor of a wiped robot inherited "ready" |
| Removal | Revoke the key; mark the record | Mark it. A robot that returns from repair still gets images from its peers, so hiding it would be false, and refusing it would need a visit |
| Restore | Tell the leader which robots are unknown; put the counter floor in the signed revocation list | The list, because robots already relay and store it. Each robot renews once, and returns the revocations that it holds |

Clones are found in three ways, because each has a gap. At the start, by disjoint MAC addresses, or by the key still being at
the previous path: this misses virtual machines with equal addresses and copies made under release 1. On the LAN, by a peer with
the same key: this needs discovery. At the registry, by a process that asks for the lease after a later process with the same
token had it: a data directory runs one process at a time, so this has no false positive from restarts, but needs both to lead.
At first the LAN and the registry chose independently which copy gives up the key. Under load both did, which left an entry without a
robot. Both now keep the process with the lower random instance, and a copy asks for no lease while it enrolls.
A counter that each start confirms with the registry would have no gap, but costs a TLS handshake per robot and boot, on sites
whose idle budget is 12 KB an hour. It was not built.

## Where state lives

| State | Release 1 | Now |
|---|---|---|
| Robot states | One read and one write per report, on the session's goroutine | Queued per node, merged, and written every 250 ms for up to 120 sites per transaction |
| Contact, progress, byte counts | One value for all of a node's sites, every 2 s: 763 KB at 12,500 sites | In memory. Nodes poll each other's changes every second, and save 16 shards once a minute |

Queued writes can be reordered between nodes, so each site's record keeps its latest grant and drops reports of earlier ones.
Ordering by the revision at which a session opened was the first idea. It is wrong: a node that pauses between the grant and
that read would fence out the live session.

Robot states stay durable because collection depends on them: an offline robot's version must survive the loss of any node.

Offline was "no packet for 7 minutes", compared across node clocks with `max`, so one clock that was ahead won for good. It is
now "no open session", which needs no clock. Displayed times use the median of the nodes' clocks, which the same poll provides.

## 100,000 robots

`BenchmarkStatusOf100000Robots` times whole commands. These are medians of three alternating runs on an idle machine, with 8 cores
for the node and the command together; docs/benchmarks.md has the ranges of the result.

| Command | One thread, one array (3a610f5) | Concurrent chunks (6e23419) |
|---|--:|--:|
| `fleet status --json`, 1 tag | 2.05 s | 0.48 s |
| `fleet status --json`, 3 tags | 3.99 s | 1.01 s |
| `fleet status`, 3 tags | 3.76 s | 0.89 s |
| `rollout status`, 3 tags | 0.55 s | 0.11 s |

I had expected the computation to dominate. It was an eighth of the JSON command; the rest was CBOR, JSON and garbage collection. So
the robots travel in compressed chunks of 512, which both sides process concurrently. That also removes a limit: as one array, robots
with a few more tags would have exceeded the 64 MiB of a message. The changes were measured together, and the whole benchmark uses 10% more CPU time.

Two changes were measured by themselves, on a loaded machine, so their counts are the result and their times only an indication:

| Change | Before | After |
|---|---|---|
| A signal per key: one lease write while 2,500 sessions wait (`BenchmarkWriteWith2500Sessions`) | 756 wakeups | 1.7 |
| Shared transactions: 2,500 lease updates at once (`BenchmarkUpdateOf2500Sites`) | 2,500 writes, 0.61 s | 24 writes, 0.11 s |

Writes still grow with the fleet, at one per 120 sites: that is the limit of an etcd transaction. A log with one entry per node and
interval would make their number constant, but needs its own compaction and a replay order that survives a restore. At 105 writes for
the reports of 12,500 sites, it was not worth building.

My first list of revoked tokens went to every site at once, so each revocation reopened every session. Now the affected site and
16 sessions of each node get it at once, and the others when they next connect.

Copies of an identity without a site token at first took the lease from each other every 0.4 s, too fast for either to report the
duplicate. Each now waits after a grant, from 10 s up to 15 minutes.

## Credentials

- Patterns are in the robot's certificate too. Otherwise a robot that registers again after a restore would gain all repositories.
- A robot has the patterns of its whole site. With strict patterns per robot, a site stalls whenever a robot with narrower ones
  leads, and nothing is gained, because peers serve each other any file.
- Deletion for admins only was tried first. It failed 167 of the 862 checks of the OCI conformance suite under a push token, so a
  push token now deletes what it alone has written.
- `ReadPart` and `ReadPage` served any object by digest. A check of the content's first bytes would have let through the pages of
  other repositories, whose image configs hold secrets. A limited caller now names the plan or the manifest.
- Restoring all tokens as revoked would close the gap until the first robot connects, but would make every restore an outage
  of all build machines. It was not chosen.
