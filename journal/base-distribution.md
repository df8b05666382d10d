# Copying bases from one robot to a whole site

## Problem

With 2,400 agents and a 12 GB image, half of the robots were ready after about 70 s, and the last 5% after 250 to over 400 s, with idle CPUs. At their sites of 20 to 30,
one or two robots held the version that the plan used as its base, so each of the others copied about 160 MB, after compression. At a site of 20 that took 340 s against a limit of 26 s.
The two holders sent 1,150 MB each, and the others 50 to 100 MB. Three quarters of the bytes are in 40 executables and libraries of up to 32 MB.

A robot did not know who had received a file, so it asked peers at random, and the holder always had it. The holder's link was divided among all robots, and an upload of a large file
was exclusive for only 4 s. All copies of such a file therefore came from the holder, and finished together.

## Measurements

`go test ./internal/lab/sitefault -run '^$' -bench BaseCopy -benchtime 1x`: 16 agents on a switch with 40 Mbit/s ports, and 67 MB of incompressible bases in 24 large and 600 small files on one of them.
One copy takes 13.4 s. The time runs from the tag's move until the last robot is ready, and includes about 2 s of planning and decoding. Each row is one run and includes the changes above it.
The machine's load average was 30 to 160 on 32 cores, so the bytes are more exact than the times.

| Change | Seconds | Copies that the holder sent | All copies (15 are needed) |
|---|--:|--:|--:|
| Before | 75 | 4.20 | 16.4 |
| Receipts, one request at a time to a holder, the largest files first, and uploads that stay exclusive while they progress | 41 | 1.53 | 16.3 |
| At most three uploads | 35.5 | 1.80 | 16.4 |
| Three requests up to a round trip of 150 ms, and receipts without the congestion delay of timeouts | 31.7 | 1.87 | 16.2 |
| Instead two uploads and two requests (not kept: it would leave cores idle on a fast LAN) | 31.2 | 1.94 | 16.2 |
| The holder refuses a first copy for 1 s after it has sent the file | 29.1 | 1.76 | 16.3 |
| Requests wait for a member's first receipts, so that the first ones are limited too | 30.0 | 1.79 | 16.3 |

Repeated runs took 102 s before and 27.8 s after, and with two holders 48.6 and 27.5 s. Once every file has a receipt, the holder is an ordinary source, which is why it sends more than one copy. With small files only, `TestOnlyHolderSendsFewCopiesToManyRobots` counts
1.4 to 1.7 copies for 8 robots, and 3.3 to 4.0 without receipts.

| Other cases | Before | After |
|---|---|---|
| A shared channel of 100 Mbit/s, with a 200 ms queue and 0.5% loss | 86.8 s, 15.51 copies | 88.5 s, 15.60 copies |
| A shared channel of 300 Mbit/s, before the last change | 30.0 s, 15.51 copies | 31.9 s, 15.84 copies |
| Five empty robots of release 3, and after 10 s one robot paused, one killed and one disconnected | Not run | 46 s, 2.7 copies from the holder, correct files |

Receipts and refusals thus cost a shared channel 0.6 to 2% more bytes. The uplink carried 12 kB in every run.

## The leader copied the bases twice

The runs above had the holder as their leader, and an update that arrived with its plan. A leader without the bases obtained them before it requested any
bundle. Its installation copied the same files at the same time into another workspace. The leader therefore finished last, and the whole site waited for it.
Now a copy waits for a running one that consists mostly of the same files, and takes them from the local disk. The benchmark has such a leader, and 300 kB of new content:

| State | Seconds | Copies that the holder sent | All copies |
|---|--:|--:|--:|
| Before | 120 | 9.15 | 27.0 |
| With the changes above, two runs | 34.4, 35.2 | 1.65, 1.80 | 17.2, 17.3 |
| And one copy on the leader, two runs | 29.2, 30.4 | 1.48, 1.79 | 16.1, 16.2 |
| The same with two holders | 27.1 | 1.76 | 15.1 |

## Downloading during the copy

**This overlap was removed before any release had it.** Its gain was never measured, and it needed an exception to Single transfer that release 4 does not have: 960 KiB in vain if the holders
of the bases failed. No variant avoids that, because any bundle that precedes the copy depends on them. A leader with a slow copy [yields instead](bugs/leader-without-bases-stalls-site.md). Robots still decode during their copies.

The download used to follow the leader's copy, so that no uplink byte depended on a robot that may leave. That kept the robots with the bases waiting too, and each of the others then decoded for 7 s on 2 cores with an idle LAN.

| Option | Result |
|---|---|
| No limit | Not built: if the holder leaves, all that has crossed is useless, which can be 25 MB after 40 s |
| No limit if two robots hold the bases | Not built: one split of the LAN can remove both |
| Elect a robot that has the bases | Not built: the bases are known only after the plan, and releases 3 and 4 would rank differently |
| **One window until the copy has ended** | Chosen. It holds the 280 to 670 kB of a typical build, and equals what a leader's failure may cost |

The limit counts what the site has of the plan, not what one leader has requested, so takeovers do not add up. A larger update [waits, with a reason in the status](bugs/leader-without-bases-stalls-site.md).

The overlap had three consequences that needed code:

- A plan's review waits for the copy, but credits resume 30 s after a plan is outdated. Such a plan therefore gets none until the copy ends. Interrupting the copy instead [could stall an update without end](bugs/other-updates-restart-base-copy.md).
- A `wisp pull` without an agent exits once it has the image, so it does not count as a holder of the bases.
- The holder now finishes first, which ends the download. That cancelled the leader's copy and lost its partly received files, so a copy that the installation awaits continues.

Each robot also decodes a bundle once that bundle's bases have arrived. The large executables are copied first, and they are the expensive ones. It needs twice the update's space to be free, because the exact estimate reads the bases.

The benchmark above shows no gain: its last robot was ready after 35.9, 38.2 and 30.9 s, against 30.7, 40.5 and 29.1 s before, alternately on a loaded machine, with the same bytes on both networks.
Its download and decoding take under a second, and the LAN bounds the rest. A real build with a leader that lacks the bases was not timed at a single site.

## Wrong guesses

- A switch was expected to count as idle. Busy ports have round trips of 50 to 120 ms, so robots ran the single request that is meant for congested Wi-Fi.
- Polls for receipts were first delayed like timeouts, by 12 times the excess round trip. Receipts were then a second old, and robots asked the holder for files that peers had.
- The limit on refusals of a file was 5 minutes from the first one. Files are now deferred for longer in a large copy, so it counts refusals instead.

## Options that were not built

- **Referrals by the holder** to the previous requester form a chain for each file. That balances perfectly, but each robot waits for one that may not have the file yet.
- **Bitmaps of all files** need each robot to send its list of digests to every peer, also when it is the only one that copies.
- **Forwarding a large file while it arrives** would remove the four rounds of doubling. It needs partial, unverified files to be served. This, and ports that are about 60% busy, keep the time at twice the limit.
- **Preferring the base that most robots hold** when it costs at most 2% more uplink bytes would avoid the copy. The planner would have to compute both plans to know that, and the holders' counts would
  have to enter the plan's key, which [sites share](planning-many-bases.md). In the fleet's run it would not have applied: sites with only the older version downloaded 640 kB, and those with the newer one 290 kB.
