# One linearizable read for a request

## Problem

With 80 ms between zones, a tag move took 3 s and a small push 6 s. A trace of one follower's operations showed why:

| Operation | Round trips | Reason |
|---|--:|---|
| A linearizable read | 2 to 4 | One to the leader, and one from it to a majority. etcd runs one such round at a time, so a read first waits for the running one |
| A commit | 3 | The third is another node's confirmation of the checksum |

A tag move made nine reads in sequence, and a push about twenty. The floor is one read and one commit: 0.4 to 0.56 s.

## Options

| Option | Verdict |
|---|---|
| Issue each handler's reads in parallel | Most depend on the previous one, and every handler would need it |
| Read the mirrors | Only some tables have one |
| After one linearizable read, read the node's own copy (chosen) | The token's check already is such a read |

The store numbers its linearizable reads. A request's barrier is passed once a read that started after it has completed, whoever issued that read. Later reads use the
highest revision that the store has seen, so they include the request's own commits and the writes that made them conflict.

Reading the newest local revision instead would cost a round trip for the checksum after each write by anyone. A revision that was already returned is confirmed.

Shared reads ran with the context of their first caller. With a barrier in it, a later caller would have got a result from before its call, so they now have no caller's context.
Only routes that are one operation get a barrier. A session's later messages may follow writes that its barrier does not include.

## Results

[A tag move](earlier-measurements.md#zones-before-and-after) fell from 2.7-3.5 s to 0.4-0.8 s at a follower. The barrier alone brought a push there from 5.1-6.3 s to 1.6-2.9 s, on a loaded machine.
A push still missed 2 s; the last section follows it.

The barrier narrows the window that the `slow-commits` schedule relies on. Without the generation check, that schedule lost versions in its first run before this change, and none in two runs after it.
At a later commit, four runs lost none even with the barrier removed too. The schedule now [aims a collection at that window](guard-mutations.md#guards-that-needed-a-directed-schedule).
The collection simulation runs its schedules with zones under one barrier for a whole push, on historical reads.

## The round trips of a small push

One traced push of 200 KB before and one after, at the only node of its zone, with 80 ms between zones:

| Step, in sequence | Round trips before | After | Least |
|---|--:|--:|--:|
| Missing pages: the token's read | 7 | 2 | 2 |
| Missing files: the token's read | 4 | | |
| Upload: the token's read | 5 | 4 | 2 |
| List the pack, write it, publish it | 7 | 8 | 7 |
| Commit: the token's read | 6 | 5 | 2 |
| Find the holders, read the replicas, commit | 5 | 5 | 5 |
| Sum | 34 | 24 | 18, or 1.44 s |

I had expected the commits to dominate, but two thirds were reads, and they queued twice. A mirror's shared read waited for the running one, which was that of the push's own
check of its token. Then it waited for etcd's running round. Now up to 20 calls a second of each mirror's `Sync` have their own read, within the store's limit of direct reads.
And an image of up to 1,000 objects asks for its pages and files in one request. A larger image keeps both requests.

| Median seconds | The Raft leader | One of two in another zone | The only one in its zone |
|---|--:|--:|--:|
| Before, nine pushes | 1.42 | 2.34 | 2.93 |
| Own reads, three pushes of the earlier client | 1.39 | 2.12 | 2.41 |
| Both changes, nine pushes | 1.10 | 1.68 | **2.15** |
| The same at a load average of 50 to 100 | 0.97 | 1.60 | 1.94 |

The first and third rows ran side by side at a load average of about 200, the second at 270. At that load the command needs about 0.1 s to start.

**A node that is alone in its zone still missed 2 s in four of the last nine pushes.** Its reads wait for etcd's running round, which the planner's reads for the previous push keep busy, and for a checksum from another zone. None of these was built:

| Option | Round trips | Objection |
|---|--:|---|
| Check the upload's token while its pack is listed | 2 to 5 | A token that was just revoked could write a pack's record |
| Read the replicas without first asking for a quorum of holders | 1 | The commit would choose among an object's copies without knowing which is replicated |
| Write a pack's record only once | 3 | A replica must be listed before its file exists, or no deletion is safe |
| Concurrent rounds of reads in etcd | Up to 2 for each read | It needs a fork of etcd |
