# Checksums for the metadata

## Problem

One flipped bit in one node's etcd database lost an acknowledged push. bbolt checksums only its two meta pages. At a full restart, the
node that won the tie between equal logs lent its database unchecked, and the two others deleted their intact copies. Another flip made a running
node answer with sequence 19 instead of 3. A bad sector on the winner kept the healthy nodes waiting, because its log could be summarized but not copied.

## Options

| Option | Why not, or why |
|---|---|
| etcd's corruption checks | They compare running members and raise an alarm that stops writes on all of them. They say nothing about a stopped member, which is what a recovery chooses from |
| A CRC in each value | Covers neither a row's revision, nor deletions, nor lost rows. A flipped revision is the worst case: the damaged node alone sees a transaction succeed, and acknowledges it. Release 1 refuses trailing bytes, so it needs a two-step upgrade |
| A checksummed checkpoint plus the write-ahead log, ignoring the database at rest | Simple at rest, and would repair even one node. But a checkpoint is a copy of the live database, so it needs a check of that anyway, and rewrites all of it periodically |
| Majority vote between stopped nodes | Logs end at different revisions, and two nodes that differ cannot tell who is right |
| **An additive checksum of the live rows for each revision, beside the rows** | Chosen. No record changes, so old and new nodes mix. It does not depend on when a member compacts, so it also serves the comparison between nodes |

The tracker takes its input from etcd's watch stream, which comes from memory, and adds the checksum to etcd's open bbolt transaction: no further sync.
It keeps the hash of every readable row, so each read is checked with one hash and one map lookup. An unknown row only starts a scan; the scan decides.
That makes a race with a compaction harmless.

A checksum for only the last revision was not enough: older rows are read by watches and backups.

## What failed

- **False alarms from etcd's read buffer.** A range over a concurrent read transaction can return rows twice, because the cached buffer outlives the commit.
  etcd itself reads only single keys there. All three nodes once reported damage in a test. The offline check then passed, and they recovered, which is why only
  a difference from a majority marks a log as damaged on disk.
- **`UnsafeForEach` for the scan** holds a mutex that every reader needs, for the whole scan.
- **`MAP_POPULATE`** to speed up the scan never returned on a file with a bad sector. A sequential read does the same and fails cleanly.
- **Requiring the database's last entry in the write-ahead log.** A follower may apply an entry before it logs it. The position now comes from the log alone,
  and entries since the last checksummed index are applied again, which the outcome slots make harmless.
- **Copying the file** carries damage in page headers and free pages along. A new member's database is written again entry by entry.
- A cycle among bbolt's branch pages makes its cursor allocate without end, so the page tree is walked first.

- **A seeded sweep of bit flips** found two more. A damaged member name passed when any entry followed its checksum, and then blocked the recovery; the members are now
  verified unless a membership change follows. And a damaged offset inside a small bucket, which bbolt copies to the heap, became an invalid pointer that stopped the
  garbage collector; the walk of the page tree now checks every offset. After both, 4,000 flips gave 2,570 refusals and 1,430 starts with every record right.

## Cost

Reads, writes and pushes did not change by more than the noise ([benchmarks](earlier-measurements.md#restarts-and-metadata-operations-of-releases-1-and-2)). Restarts did: with 200,000 records, one node
took 4.3 s instead of 1.8, in five passes over the database. Not verifying its own log before a join, verifying the sender during the transfer and verifying the copy only
after its rewrite together gave 3.3 s. A restart of all nodes stayed at 7.5 s against 2.6: it reads, rewrites and verifies twice in sequence.

## Related changes

- etcd installs a leader's snapshot over the member's database unchecked, and its listener stops for good after EMFILE. The node now serves Raft itself.
- A generation served once a majority of promotions were *committed*. A bounded model found a lost write on five nodes: B's promotion commits without B, so B's log
  never lists the later voters. Now a majority must each have *applied* their own.
- etcd's quota refuses every transaction with a put, and each deletion has one. It is off; the tracker's byte count refuses new versions instead.
