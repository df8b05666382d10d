# Long-running jobs

## Problem

`gc`, `fsck` and `diff` were one silent request each. A load balancer ended it at its timeout, the node canceled the work, and the command's retry began again.
With HAProxy's timeout at 3 s, an `fsck` of 12 GiB never finished. At the real history it takes hours, so any node's restart had the same effect.

## Options

| Option | Verdict |
|---|---|
| Progress frames on the one response | Satisfies an idle timeout, but not a limit on a request's duration. A collection cut during its mark would never finish |
| A table of jobs in etcd, with an owner and a heartbeat | Needs writes to free a full database, a rule for takeover, and pruning. A report of 20,000 deleted versions exceeds one request to etcd |
| **The job in one node's memory, and its checkpoint at the caller** | Chosen |

Any number of collections may already run at once, so a takeover needs no fence. Requests last one second, and any node forwards a poll to the job's node. The same handler serves
release 3's blocking route, because progress and checkpoints travel in the context.

A collection's checkpoint is only its report. Marks are never taken from a caller or another node: they decide what is deleted. So a failure costs one mark.

The cost of this choice: a job does not outlive its command. A scheduled collection has no command, so it writes the cluster's uptime into the schedule every 10 s, and another node repeats it after a minute without that heartbeat.
Polling the first node instead would need its name and process ID, and collections may overlap anyway. An interval has three attempts, because the collection may be what crashes the nodes.

Through HAProxy with a timeout of 3 s, that `fsck` now ends after 8 s, and a collection that converts a layer after 29 s.

## Wrong first draft

A failed job was first an error of the poll. The client retries such errors, each retry would start the job again and answer "running", and a permanent `unavailable` would
loop forever. A failure is now a state, and only a new checkpoint extends the retries.
