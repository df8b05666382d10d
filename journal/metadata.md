# Metadata on embedded etcd

Figures come from one shared 32-core machine at a load average of 60 to 130, on loopback, with 3 nodes unless stated. They are single
runs, and alternatives without figures were rejected by reasoning.

## Writes across an election

Raft silently drops a proposal that a follower forwarded to a failed leader, and etcd then waits for its request timeout
of more than 5 s. The target is a stall of 3 s. Resending is ambiguous: if the first attempt committed, the second fails
its own comparison, and the caller sees a conflict for a write that took effect.

| Option | Verdict |
|---|---|
| Return "outcome unknown" | Every caller (packs, leases, plans, tags) would need its own recovery |
| One marker key per transaction | Markers must expire, so correctness would depend on a clock |
| 128 receipt keys per node, each transaction comparing and rewriting one | Chosen: constant space, and a later write fences every delayed attempt |

A rejected transaction writes its receipt too. Otherwise a delayed "create if absent" could succeed after its caller saw
a conflict (`TestDelayedAttemptHasNoEffectAfterConflict`). Client retries cross nodes, so tag and version writes also store
their outcome under the client's request ID. Those records grow as tag history does.

An attempt is resent as soon as the node sees another leader. With a 500 ms election timeout, a write through a surviving
node, sent just after the failure, took (`go test ./internal/localcluster -bench LeaderFailure -benchtime 8x`):

| Leader | Median | Maximum |
|---|---|---|
| SIGKILL | 0.66 s | 0.89 s |
| SIGSTOP | 0.65 s | 0.78 s |

A node refuses requests once it has seen no leader for 3 s. After 3 of 5 nodes were killed, the first request was refused
in 4.5 s and the next in 35 ms.

## Reads

Each request checks its token against a watch-fed mirror, after a read barrier that concurrent requests share. A cache
with a lifetime would save that barrier, but would accept a revoked token. A tag read thus costs two barriers: 2.1 ms
sequentially and 5,400 reads/s from 128 callers on one connection (`go test ./internal/registry/server -bench Resolve`).
Sharing one barrier between the token and the tag is untried.

A mirror learns that it is current from etcd's progress notifications. They go to every watch of a stream, and are
withheld while any of them is behind, so each watch has its own stream.

## Empty disks

etcd refuses to start an empty member that has run before, and reusing its identity would forget its votes. An empty node
asks a peer with quorum to replace it with a learner, and bootstraps only if no peer's log has a term above 1. Testing
merely for the presence of a log would deadlock the first start: the fastest node creates its log while the others still
wait for all nodes to be empty. A node with an old log still resumes as a voter.

## Shutdown

Stopping a whole cluster took 5 s and ended in SIGKILL: etcd's leader waited to transfer leadership to a member that was
also stopping. The transfer is now limited to one election timeout.

## Certificate authorities

With one CA, every verifier, including etcd and standard OCI clients, would have to tell robots from nodes by name, and
every node would hold a key that can issue node certificates. Two unrelated roots need no such check.
