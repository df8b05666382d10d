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
| 128 outcome keys per node, each transaction comparing and rewriting one | Chosen: constant space, and a later write fences every delayed attempt |

A rejected transaction writes its outcome key too. Otherwise a delayed "create if absent" could succeed after its caller saw
a conflict (`TestDelayedAttemptHasNoEffectAfterConflict`). Client retries cross nodes, so tag and version writes also store
their outcome under the client's request ID.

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

## Pruning request records

Deleting a record after some time would let a retry that was delayed for longer apply twice. A request ID therefore states
its creation time, and pruning first commits the latest time that it will delete. Every write compares that record, and an
ID at or before it is refused. A wrong clock can cause a refusal, never a second application. The limit is the time of a real
record, and the newest 10,000 stay, so a node whose clock jumps ahead cannot make the registry refuse current requests.
Asking the registry for an ID would need no clock, but would add a round trip to every write.

## Full disks

etcd calls its logger's `Fatal` when a write fails, which ended the process in 4 of 4 runs with a filled filesystem.
Reserving space does not help if another program fills the disk, and etcd cannot be closed after such a failure. The
logger's hook now executes the program again under the same process ID, and the [start-up recovery protocol](start-up-recovery.md) retries
until it can write. Write-ahead log segments are 8 MiB instead of 64 MB, because a starting node preallocates up to four.

## Shutdown

Stopping a whole cluster took 5 s and ended in SIGKILL: etcd's leader waited to transfer leadership to a member that was
also stopping. The transfer is now limited to one election timeout.

## Certificate authorities

With one CA, every verifier, including etcd and standard OCI clients, would have to tell robots from nodes by name, and
every node would hold a key that can issue node certificates. Two unrelated roots need no such check.
