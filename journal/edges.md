# Edges

## Problem

Every node voted, mirrored all metadata, held sites' sockets and sent their bytes, and there were at most nine. Serving costs 2 cores for each Gbit/s, and more nodes add no metadata
throughput. So bandwidth and connections could not grow with machines, and a release's burst competed with Raft for CPU.

## The model came first

`lease/edge_model_test.go` has two edges, two credits and one takeover. Each edge may restart once, the leader may open a new session at any time, and every message may be delayed for ever.
All 209,710 states keep both invariants: no credit that arrives after the takeover is served, and the successor knows every segment that was sent. Each removed rule gives a trace of 6 to 8 steps.

| Removed rule | Violation |
|---|---|
| A check serves only credits that arrived before it began | A former leader is served |
| The edge is recorded as a sender before its first segment | The takeover does not ask it |
| An edge closes the epoch when it reports | It sends after its report |
| A sender is a process, not a name | A restarted edge reports that it has sent nothing |
| A silent sender has sent everything | Its segments are missing |
| No log is pruned while a check runs | A delayed result opens a new log for the closed epoch |

The last rule is new. On a core node, the read and the log are microseconds apart, and a closed log stays for a minute. Between an edge and a core node, that minute would have been a clock in the safety argument.

The model assumes that a leader's new session states every credit issued until then, as `Record.AddSession` does. It omits one timing assumption that core nodes already had: a closed, empty log
is deleted after an idle minute also if its takeover has not committed, because an abandoned takeover must not block the epoch for good.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a session runs | On a core node. The edge relays its frames, and adds heartbeats and datagram pushes | On the edge: it would need tags, policies and leases as mirrors, and a signing key |
| A core node fails | The edge ends the session's stream in order, and the leader opens another on the same connection | Resuming it unseen: the edge would have to replay watches, offers and status |
| When checks are sent | At once if no round runs, otherwise with the next round | Every 20 ms: a lone site would wait for nothing, and `delivery` already batches above 32 streams |
| What a check carries | The client's token. Each credit then follows revocations, access and the restore hold, and the edge can read only what a client may | A cached principal with pushed invalidations: a partitioned edge would miss them |
| The sender of a session through an edge | The edge's process only | Also the core node: its failure would make every takeover assume that everything was sent |
| Whom a takeover closes | All core nodes, and the edges among the senders | All 64 edges for every takeover |
| Standby alerts | Edges and core nodes ping all nodes, with the existing service | Edges that report only edges: a site may list both roles. A core node's failure now costs each site an alert and a ping |
| The edge's certificate | The registry CA, with an organizational unit that the API and Raft listeners check | A second CA: agents of release 3 would not trust it |
| Revoked standby streams | The edge polls for the tokens that were disabled since a revision. Robots' streams then need no periodic check | A check of each stream every 5 minutes, as at first: a late end, and 170 checks a second at 50,000 sites. A check before each alert: it waits for the node that has just failed |
| Byte counts | Repeated until a core node answers | Exactly once: it needs state across core nodes, to avoid counting one second twice |
| The cache | Files without fsync, verified at each read | Packs with an index: nothing in it is worth recovering |

## Traps

- **Go's HTTP/2 client holds one frame's buffer for each open request body,** which is 512 KiB with the server's default frame size. That is from its source: an edge would have paid it for each session.
  Lowering the size for all clients would change pushes, so edges negotiate their own application protocol, with 16 KiB. It needs the deprecated server and transport of `x/net/http2`.
- **Code on a core node reaches for the request's socket:** the meter, the heartbeats, and the probe that resets a silent leader's connections. On a shared connection, that reset would have ended 1,000 sessions.
  The same protocol hides the socket, and the probe asks the edge.
- **A core node cannot see the site's datagram channel,** so it pushed only 64 KiB with a tag. It now assumes one from a round trip of 100 ms, and the edge omits the parts if there is none.
- **A test of revocations with a rate limit failed:** the registry paces no connection below 100 ms, on any node. The test now holds the credit back by flow control.

## Results

One site behind 10 Mbit/s and 300 ms, three core nodes and two edges, on a saturated machine. One run each, from the start of `tag set`:

| Update | Ready after |
|---|--:|
| 200 KB, over UDP | 1.0-1.5 s |
| The same as each core node in turn is paused | 1.8, 2.4, 3.5 s, with too few bytes for a new connection |
| The same as the site's edge is paused | 2.4 s |
| 2 MB; with a limit of 1 Mbit/s | 3.4 s; 19.1 s |

The registry counted 5,519,723 bytes for that site, and the link 5,520,518.

Seven fault runs of 60 s had 239 faults and no violation: `edges` with seeds 1, 2, 4 and 5, `edges-and-cores` with 1 and 3, and `isolated-edges` with 2.
`wisp-lab mutate edge-credit-check` found 52 violations of lease fencing in its first run. No mutation shows yet that `single-transfer` would notice an edge without a log.

Writing the edge's checks revealed a gap on core nodes: a stream of a datagram channel was authorized only at its start, so a revoked client could keep downloading by never ending it.
It now ends like a request.

## Memory: the target of 100 KB is missed

An idle site first cost core nodes 157 KB instead of 349 KB, but edges another 180 KB. So edges move the cost, and do not lower it. [Session memory](session-memory.md) has what followed.
Bandwidth from 1 to 8 edges was not measured: one machine cannot show it.
