# The memory of an idle session

## Problem

An idle site cost the registry about 340 KB, or 17 GB for 50,000 sites. The target is 100 KB. Half was the stacks of 21 goroutines, and the heap had not been profiled.

## Results

`BenchmarkIdleSiteMemory` with 2,000 sites, and a patch that forced a collection 8 s after the last connection. KB for each site, one run each. The heap of core nodes varies by 30 KB, so its differences mean little.

| Change | No edges: stacks, heap | Core nodes behind edges | Edges | Goroutines: no edges; with them |
|---|---|---|---|---|
| Before | 173, 139 | 79, 100 | 94, 91 | 21; 20 |
| Callbacks for subjects and heartbeats | 119, 147 | 39, 80 | 90, 89 | 8; 11 |
| Handlers wait outside the middleware; a read buffer of 256 bytes | 58, 134 | 9, 73 | 70, 92 | 8; 11 |
| The same after four collections | 59, 130 | 9, 70 | 70, 88 | 8; 11 |

That is 312 to 192 KB without edges, and 364 to 244 KB with them. **The target is missed.**

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How a subject waits | `notify.Watcher`: a check runs on a temporary goroutine after each wakeup | One goroutine that selects over all subjects: a blocked send would delay a revocation. Callbacks under the mirror's lock: a check may need a linearizable read |
| Subscriptions | They last until the context ends, and a check subscribes before it reads | One for each wait: an allocation for every session at every change |
| A handler that waits for hours | `detach.Continue`: the middleware returns, and its cleanups run when the stream ends | Routes without middleware: they would need their own revocation, admission and shutdown |

Removing 13 of 21 goroutines saved only 31% of the stacks. Their number had been the wrong measure: a handler waited below 40 frames, and Go halves a stack only while less than a quarter is in use.

A revocation is also pushed to 16 sessions of other sites. That was a buffered channel, and is now `Signal.WakeWatchers`.

## What remains

From the heap profiles, in KB for each site:

| Cost | KB | What would remove it |
|---|--:|---|
| Tokens, robots and leases on three nodes: mirrors, etcd's index, Raft's recent entries | About 45 | It is metadata, which exists without a connection |
| Stacks of two connections, with two goroutines each | About 40, by subtraction | An HTTP/2 server of our own |
| State of HTTP/2, hpack and TLS for two connections | About 20 | The same. TLS buffers are 2 KB of it |
| Three streams, each with a write buffer of 4 KB, headers and contexts | About 35 | Alerts as messages of the session, which would save one |
| An edge's request to the core node: a buffer of 16 KB in the HTTP/2 client, two goroutines | About 40, estimated | One multiplexed stream for all sessions |

The multiplexed stream was **not built**. It needs flow control for each session, or a stalled site stops the others, and it would still leave about 200 KB.
Reaching 100 KB takes a server that holds an idle connection without goroutines, which `net/http` cannot do.

## Emulated sites

`BenchmarkEmulatedSite`, 300 sites. Each site created 256 object directories and synced its filesystem; sites now share one empty set. A shard also collects garbage a third as often.

| For each site | Before, two runs on a disk | After, one run in memory |
|---|--:|--:|
| CPU time of the start | 50, 62 ms | 26 ms |
| CPU time of a release of 200 KB | 32, 34 ms | 25 ms |
| Heap and stacks while idle | 440 KB | 440 KB |

The two changes and the filesystem were not measured separately. The rest of the profile is flat, and is the agent's own code and the links' system calls.
A site has 39 goroutines, and keeps 190 KB of packets for repairs for a minute after a download.
