# Restarts while one of three nodes is down

## Problem

A node never votes with a log that it found on disk, so a recovery needs reports from all three nodes. With one node down for maintenance,
restarting a second stopped the registry until the first returned.

## Options

| Option | Result |
|---|---|
| Remove the silent node's voter, and let the remaining voters recover | A bounded model loses writes in three ways. The simplest: C returns, A and C commit the removal and a write, B applies only the removal, A is rolled back |
| A boot ID and a counter in memory, to prove that a disk is current | Covers only restarts of the process, not of the machine |
| **A new generation that names the two nodes** | Chosen. It reuses the fence, and holds in the model. `internal/registry/cluster/pair.go` has the rules |

The invariant: while an intact disk has a valid pair, it has every acknowledged write. Each guard has a counterexample in the model when it is removed:
only witnesses of one established generation start a pair, a witness serves one pair, a new pair is valid only from its second promotion, and a
generation waits for every reporter whose log names a pair.

The pair is a checksummed key in the database, so that every copy has it. A prototype used spare bits of the generation number as an index into the
list of nodes, which breaks when that list changes. A witness's log must reach the last entry that it had logged, because a
running node's disk can lose data too. [Its applied index was not enough](bugs/witness-loses-unapplied-entry.md).

## Cost, and the delay

While a pair exists, the failure of either node stops the registry even if the third returns. If the third node's process is dead, nothing is lost by that:
its Raft identity was gone anyway. The loss is real only for a paused or partitioned node, between its return and its admission.
The delay of 12 s exceeds a supervised restart and the 8 s faults of the lab, and leaves time to form the pair within 30 s.

Forming the pair is a recovery, which takes as long as a restart of both nodes. Above 128 MiB that would exceed the 5 s that one failed node may cost, so release 3 forms no pair.
Two later nodes [form it within their generation](pair-isolation.md) instead.

## What failed

The first version stalled requests for 7.8 s with a paused third node, and not at all with a dead one. An etcd leader queries each member's version
with a timeout of 6 s that nothing cancels, and a stop waits for it. The exclusion now starts in the pause between two queries. Another 2 s went to waiting
for the silent node's report, although the pair needed none. The first change alone gave 2.3 s, and both 0.4 s.

Under load, a pair sometimes never formed. With equal logs, the leader started the generation while the other node, which wins the tie by its name, sent
a later fence. That fence stopped a member that was no longer a witness and had no valid pair yet, so both waited for the third node. Now only the winner of a tie
proceeds, and a witness remains one through unestablished generations of its own pair: their logs contain the established one, and the process has run throughout.
Requests also failed when forming took over 3 s; they now wait for it.

The rule for witnesses was later added to the bounded model. There a node may name either its present generation or the one that it witnessed, which covers a node
that does not yet know that its generation is established. A pair that needs the rule is reachable. Without "of its own pair", 13 steps lose a write.
With it, no search did:

| Membership entries | Recoveries | Other faults | States |
|--:|--:|---|--:|
| 4 | 2 | An old disk and an election | 12.8 million |
| 4 | 3 | Two successive old disks | 9.8 million |
| 4 | 3 | An old disk, and a recovery with delayed fences | 41.4 million |
| 6 | 3 | An old disk, from a formed pair | 2.9 million |
| 4 | 4 | An old disk | 53.7 million |

## Slow disks and returning nodes

With 450 ms added to each sync of the leader, handing over the leadership alone left a stall of 5.8 s: the other two then wrote at full speed, and
reads that had already reached the slow node waited until it had applied all of that. Canceling them, so that clients move, gave 2.7 to 2.9 s.

We assumed that a comparison with a serving majority would keep a load on all disks from making a node refuse. On one overloaded disk shared by three nodes,
they refused in turn, because each sampled at other moments. The refusal was in the metadata layer, so it also failed OCI pushes and collections, which have no
other node. Now a node counts as faster only after 30 s without one slow commit, and the refusal is in the HTTP layer, only for Wisp's client. A client that returns
to the slow node says so in a header and is served. That costs no bytes while no node is slow. The times above predate this change.

A node that returns from a partition hears the leader before it has caught up. It used to accept requests from that moment; now it first completes one linearizable read.
A test holds it in that state. Partitions of 7 to 30 s between network namespaces did not show the stall in either version, because both directions recovered together.
