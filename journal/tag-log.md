# The tag log

## The problem

A tag's record had every selected site, every pin, and each group of sites' withdrawn versions. The transaction wrote the lists twice, because the history copied them.

- With 12,500 sites of 63 characters, a stage of 99% exceeded etcd's 1.5 MiB. A pause adds the reached sites, so it failed at half that size, and an automatic one only logged that at debug level.
  etcd's refusal was classified as an internal error, so the client repeated it for 20 s and reported "unavailable".
- To fit, the record kept 100 earlier versions and at most 128 withdrawals. Each limit was a bug, and the agent combined three sources to guess what had been cut.
- `rollout rollback` had a second rule, which replayed the history and ignored the withdrawals.

## Where the lists go

The options were compared by counting bytes and by counterexample. Only the last was built.

| Option | Outcome |
|---|---|
| A stage as a threshold of the hash rank | Constant size, but a site that enrolls later would change its version without a sequence. Named sites, pins and selectors need lists anyway |
| One record for each site and tag | A rollback of 50,000 sites is 400 transactions, so it is not atomic |
| An immutable table in the pack store | A pause or rollback would need two pack replicas with free space, and each tag read a pack. The table is a new collection root |
| An immutable table in etcd, with names | 3.2 MB for each change |
| A table with one row for each group of sites with equal histories | Each rollout to a random half doubles the groups, until each site is one |
| **A log of changes, with bitmaps over one shared list of names** | A change is at most 8 KB for each set. The names cost 3.2 MB once, for all tags |

A node folds the log into a state, and caches that by the log's hash chain. The chain makes the cache safe after a restore or a forced quorum without any invalidation.
Withdrawals are decided once, by the writer, and stored. The sites' sequences and ranks are computed in the fold, because they follow from the stored assignments alone.

A push to a tag with 10,000 pins must not write a set of exceptions. So a site's sequences are stored with the sequence of their last update, and a read adds the tag's later moves.

## Measurements

`BenchmarkRolloutOf50000Sites` has 100,000 robots at 50,000 sites of 63 characters, and 10,000 pins. Times are of whole commands, with the status that they print. The node and the command shared four
threads of a 32-core machine whose load average was 25 to 50. Each cell is the slowest of three to six commands.

| Run | start | expand | pause | rollback |
|---|--:|--:|--:|--:|
| Serial passes over the robots | 1.81 s | 2.56 s | 2.21 s | 0.97 s |
| The same | 1.63 s | 2.06 s | 2.52 s | 0.64 s |
| One parallel pass | 2.11 s | 1.99 s | 0.86 s | 0.80 s |
| The same | 1.40 s | 1.57 s | 1.29 s | 0.77 s |
| The same | 1.44 s | 1.56 s | 1.39 s | 1.02 s |

I expected the sets to dominate. They do not: in a profile, listing the robots took 19 s of CPU, and everything below `ChangeRollout` in the request's own goroutine 4 s, of which the rules were 1.4 s.

The first rollout stores 3.26 MB, nearly all of it names. Each further one (a push, start, expand, pause, resume and rollback) stores 19 KB with its history.
Six a day are 41 MB a year at that size, so the log needs a snapshot and pruning once histories are pruned. A snapshot can be one more kind of entry.

## Robots that were offline

No record of bounded size lists every withdrawal.

| Option | Outcome |
|---|---|
| List the withdrawn versions that the site's robots have reported | A robot may activate a version and lose its uplink before the report, and a report omits older images. One sequence would have several records |
| Distrust every older image once the list is truncated | Safe, but the robot stays on a failing version although v1 was never withdrawn |
| A Bloom filter | Grows too, and a false positive removes a fallback for good |
| **Distrust them only after a gap, and ask the registry** | Exact, and no traffic unless the robot has missed an omitted withdrawal |

Agents of release 3 remember a withdrawal that leaves the list only if `UnlistedWithdrawalSequence` is recent, so the closer bound is a new field.

Two limits are inherent. An agent of release 3 cannot ask. A robot that has missed over 128 withdrawals and cannot reach the registry has no information about its older images, so it returns to none.

## Rollbacks

A rollback undid the latest explicit move, also a return to an earlier version, and so released what that return had withdrawn. Exempting returns by a push was proposed, because an old CI job can cause one.
But the robots have already been told that those versions are withdrawn, whatever the command was. The rollback is now refused, and prints the `tag set` that releases the version.
It is also refused if the version is withdrawn from only one site that would get it.

## Beside release 3

Keeping the old rule for that phase would have been two rules. Instead, an upgraded node replays the history into a state, applies the one rule, and exports the result. The same replay is the conversion.
The history does not say which command made an event, and `start --percent 100` of an earlier version looks like a push. So where the old record's list is complete, it overrides the replay.

Three runs of about 110 random changes went through real nodes of both releases, beside a second tag that only release 3 wrote. All nodes signed equal records for each site. The two tags differed in two ways:

- [Restaged versions](bugs/rollback-keeps-restaged-version.md) are withdrawn.
- If the tag moves while a site is pinned, and the site later returns to it from a candidate, its retry sequence is now that move's. Release 3 kept an older one.

## What went wrong

Independent testers (models) found three faults in the first version.

- The log of sites was named `sites`, in the table of the tags' logs. The keys of a repository `sites/0000000001/app` fell into its range, which made every rollout unreadable. It is now `:sites`.
- A robot compared an archive's record with sequence 0, because the previous one was not read for its site. On a tag with over 128 withdrawals, each archive then disabled the fallback. Two such records are now compared with each other.
- The second rank of a restaged version [withdrew a working fallback](bugs/rollback-keeps-restaged-version.md). The model test had the same rule, so it could not object.

The extra reads also changed the schedules of the collection simulation, which then hung: a hedged read waited in `sync.Once`, which stops the virtual clock. It now waits on a channel.
