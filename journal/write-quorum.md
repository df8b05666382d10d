# The write quorum

**Problem.** A Raft identity runs once, so every rejoin removes a voter before it adds one. Three tests brought a quorum of the voters below a majority of the nodes, or into one zone:
a [partial partition](bugs/partial-partition-gives-one-zone-the-quorum.md), [slow joins](bugs/slow-joins-leave-two-voters-of-five.md) and
[nodes that had not started](bugs/unstarted-nodes-give-one-zone-the-quorum.md). The recovery model had these changes of the voters, but only checked that a recovery with enough reports keeps a write.

## The model

It now has zones, broken links between two zones, nodes that are added and start later, and an acknowledging node whose list is outdated. Its new invariant is that a forced quorum
after the loss of any zone, or of any minority, still has the write. The scenarios below run in `go test`, without the guards that keep the voters in several zones.

| Five nodes | Raft's commit suffices | A majority | A majority in two zones |
|---|---|---|---|
| Partial partition | Lost after 11 steps | | Kept |
| Restarts, without zones | Lost after 11 steps | Kept, 21,130 states | |
| Two added nodes of one zone start first | Lost after 18 steps | Lost after 20 steps | Kept, 11,129 states |

Larger scenarios add elections and a recovery, and keep the write: up to 34.7 million states in 143 s. That for added nodes with both an election and a recovery exceeded 50 million states
without a violation, and is checked without the election. The removal of a node from the list is not modelled.

## Options

| Option | Verdict |
|---|---|
| Refuse an admission that leaves too few voters | The restarted node's vote is already gone, so this only prevents the join that would repair it |
| Promote before removing | Of three nodes, a crash of the rejoining one would stop the other two |
| Skip the confirmations while all nodes vote | The voters at a commit can differ from those at the answer |
| **Count the nodes that confirm the checksum** | Chosen. Each answer already waited for one. Learners count, and releases 3 and 4 serve the route |

A confirming node now also waits until its log on disk has the entry, because etcd can apply one first.

## What the rule broke

- **Voters without a write quorum counted as hung**, by reading: their read probe would fail, a hung node gives no reports, and no node could join them. The probe now needs only one other node.
- **`force-quorum` refused** such voters, because they have a Raft quorum. It now proceeds if neither the command nor any of them reaches a write quorum.
- **Added nodes counted before they had joined** ([the bug](bugs/added-node-stops-serving-registry.md)).
- **A forced generation** is exempt until its voters have once been a write quorum. A joining node takes that from its source's report.
- **A node with an outdated list** could wait for a removed node, and needs a confirmed read to get the new list. One node that has itself had a write quorum for the revision now suffices.
  The first version asked each node only once, and so missed that answer; `TestMemberWithAnOutdatedNodeListReadsWhatAnotherHasConfirmed` showed it.

## Cost

Three nodes need one confirmation, as before. Four or five need two, in parallel, and seven need three. If zones are regions, the first answer after a write takes one round trip to another region, which
the node of the same zone used to spare.

Acknowledged writes are now on a majority, so the recovery's second rule, for the voters in the newest log, could go once no node runs release 4. It is unchanged.

## Checks on real processes

The history check ran 32 `bridge` episodes on five nodes with zones, in four seeds, without a violation. Before, 3 of 10 had one.
The reproduction of the partial partition now ends with the third zone's node as the leader, and so no longer reaches its trigger. It passed 4 of 4 runs before that handover was added.
A copy that blocks only the Raft ports keeps the leader in its zone, and passed 6 of 6.
