# The start-up recovery protocol

Figures come from one shared 32-core machine at a load average of 80 to 130, on loopback. Options without figures were
rejected by reasoning.

## The problem

Raft assumes that a disk keeps what it acknowledged. With node 3 down, nodes 1 and 2 moved a tag to sequence 2. Both
stopped, node 2 returned with an earlier copy of its disk, node 3 returned, and the two issued sequence 2 a second time.
That is `TestRolledBackDiskDoesNotVote`, run on the parent of commit 5f0def2.

## Options

| Option | Verdict |
|---|---|
| Detect the rollback with a counter on disk | The counter is rolled back too |
| Compare logs, then resume a majority under its old Raft identities | The rolled-back member may have forgotten a vote, and the logs may disagree on who the members are, since every rejoin changes that |
| Start the newest log with etcd's `--force-new-cluster` | It discards entries after the local commit index, which may be committed elsewhere, and it keeps the cluster ID |
| Never start a Raft identity twice | Chosen: one rule covers empty, old, corrupt and intact disks, and the first start |

A node that finds a quorum copies the database and joins as a learner. Without a quorum, the node with the newest log
picks a higher generation number and fences the others, which stop etcd, promise that number and report their final
position. This is the first phase of Paxos, with a whole log as the value. The node then commits its entire log as the only member of
a new Raft cluster, whose ID is the generation. Clients are served once a majority of the nodes vote in it. Logs compare by
generation, term and index.

The node writes the new member's directory itself and installs it by one rename. Moving the old directory aside and letting etcd
join would leave a period in which a power loss finds a nearly empty log. etcd's join also asks every member for its
version, and so waits for paused ones.

## How many reports

Every majority must contain two reporting nodes, because one disk may be rolled back: 3 of 3, or 4 of 5. That is not
sufficient. Rejoining removes a voter before it adds one, so five nodes can for a moment have three voters, and a commit
can be on only two disks. The rule is therefore applied a second time, to the voters in the newest log. Promoting before removing
would avoid this, but in a cluster of three, a crash of the rejoining node would then stop the other two.

An empty disk is visible, unlike an old one. When too many are empty for the rule to hold, the nodes wait for the operator.

## What went wrong

- Replaying the log's tail in a new generation made etcd panic on an entry that set the attributes of an unknown member.
  Such entries, like membership changes and alarms, now become empty entries.
- A node that had just started a generation saw no quorum, because it had not yet elected itself, and fenced itself
  again. It logged 16 generations in 6 s. A generation that is still forming now counts as able to elect, and its only member
  campaigns at once. These two changes, measured together, cut the test with three restarts of three nodes from 44 s to 12 s.

## Cost

Mean of 3 runs, until the nodes serve (`go test ./internal/registry/server -run '^$' -bench Restart -benchtime 3x`):

| Database | One of 3 nodes restarts | All 3 restart |
|---|---|---|
| Nearly empty | 0.17 s | 0.27 s |
| 200 MB | 1.6 s | 2.3 s |

The larger cost is availability: two of three nodes cannot restart without the third. If the node with the newest log has
a full disk, a recovery also waits for it; letting another node fetch that log is untried.

`go test ./internal/localcluster -run CrashesDuringRecovery -crash-rounds 12` killed random sets of nodes 240 times, three in four of
them within 1.5 s of the previous start. 96 of the crashes also dropped unsynced writes, and 24 swapped a disk for an older or
empty one. None of 2,798 acknowledged writes was lost, and every round recovered unaided.

## Overlapping restarts

Fault runs had lost the quorum for 10 s or more when one node restarted just after another. A script reproduced that on real
processes: overlapping and rolling restarts, kills during a rejoin, and random sets of nodes, 0 to 1.2 s apart, with one
disk wiped in 30% of the rounds. Three clusters of 3 nodes and two of 5 shared two cores, which slows every round. The time runs from
the last start until all nodes are ready. The rows ran one after another, with the same seeds. No round failed to recover.

| Version | Rounds | Median | p99 | Maximum | Over 10 s |
|---|---|---|---|---|---|
| Before | 163 | 1.8 s | 18.3 s | 19.8 s | 15 |
| Count running voters | 342 | 1.9 s | 5.4 s | 6.4 s | 0 |
| Also promote after a read | 558 | 2.1 s | 5.2 s | 6.7 s | 0 |

- **Learners counted as votes.** With node 1 rejoining, the voters are 2 and 3. If 2 restarts, two of three nodes still run
  etcd, so the recovery protocol gave Raft `stallTimeout` to hold an impossible election. It also waited for a new generation whose only voter had
  been killed. Reports now carry the running Raft ID and the known voters. The recovery protocol waits only if every running member sees a
  majority of its voters running. This changes when a recovery starts, not which reports it needs.
- **A lost first proposal.** A learner waited for etcd's readiness, which is a proposal that etcd repeats only after 6 s. One node was
  ready 6.2 s after it joined, while the cluster served, which fits that timer. A linearizable read now also proves that a learner has caught up.
  The case is too rare to show in the table.

What remains is mostly two or three quorum probes of 1 s, on members that still believe in a dead leader. Shorter probes would
fence a slow but healthy cluster, and were not tried.

`BenchmarkOverlappingRestarts` has a median of 1.2 s and a maximum of 3.3 s in 30 rounds on an idle machine. It gave the same with
the voter count disabled, so its ten offsets miss the short learner period there. `TestElectionNeedsAMajorityOfRunningVoters` guards the fix.

## An interrupted first start

Two tests hung on a loaded machine, with nodes asking for `force-quorum`. The first generation had admitted several learners and was
replaced before they had copied the database. The rule counted them as voters whose disks were lost. Now an empty disk counts only
if its node is a voter or its promotion is in the log, because no commit depends on a learner. Absent learners count as before.

Killing five real processes within 150 ms of their first generation hung 2 of 5 first starts before the change, and none of 57 after it.
The script above then recovered in all of 133 further rounds, within 3.4 s (two clusters on three cores).

## A deadlock while fencing

A stressed test hung for 40 minutes, with the same stacks on all three nodes. A fence holds the member's mutex while it syncs its
promise, and then waits for all users of etcd. Maintenance was such a user, and waited for that mutex to list the nodes. It runs every
500 ms, so a slow sync made the deadlock nearly certain on a member that still knew a leader. It now lists the nodes first.
The hang was nearly missed, because the stress script counted only runs that ended.
