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
**A push still misses 2 s.** It now asks for missing objects level by level, so it has at least four requests in sequence, each with its own read of 0.33 s, and three commits.
What remains to try: one request for the first two levels, and a pack's record that is written only once.

The barrier narrows the window that the `slow-commits` schedule relies on. Without the generation check, that schedule lost versions in its first run before this change, and none in two runs after it.
At a later commit, four runs lost none even with the barrier removed too. The schedule now [aims a collection at that window](guard-mutations.md#guards-that-needed-a-directed-schedule).
The collection simulation runs its schedules with zones under one barrier for a whole push, on historical reads.
