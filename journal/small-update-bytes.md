# The bytes of a small update

Links are Mbit/s / ms / loss. All runs had real agents and load averages of 40 to 400 on 32 cores, which affects times and hardly bytes.

## Problem

Builds of 32 to 55 kB cost 5 to 7% more IP bytes than with release 3. A temporary log of each packet in the link emulator accounts for one of them, on 4 robots at 2/600/0:

| Packets | Release 3 | Before | Difference |
|---|--:|--:|--:|
| Down: tag, plan, parts and answers | 51,783 | 52,229 | +446 |
| Down: repair packets | | 3,634 | +3,634 |
| Down: pings | | 235 | +235 |
| Down: follow-up messages | | 425 | +425 |
| Down: TCP acknowledgments | 312 | 104 | -208 |
| Up: reports | | 677 | +677 |
| Up: TCP acknowledgments | 1,196 | 728 | -468 |
| Up: session messages and requests | 1,601 | 918 | -683 |
| Total | 54,892 | 58,950 | +4,058 |

New protocol fields were a wrong guess. A build arrives in four or five pushes, one whenever parts are encoded. Each was a transfer of its own, with a repair packet, a ping, two
reports and a follow-up message. None was long enough to probe the MTU, so all packets stayed below 1,280 bytes. The earlier measurements had used one incompressible file, which is one push.

## Changes

| Change | Its gain, from the packet log |
|---|---|
| Repair packets have a budget: 1/72 of the transfer's packets, plus the measured loss. A channel saves 1.8% of TCP's bytes, so it never spends more than that | 1.2 to 1.5 kB for each push of over 5 packets, at no loss |
| A push below 24 KiB stays in its session message. A channel's fixed cost is about 370 bytes | About 200 bytes at 3 kB |
| No ping follows once all messages have arrived | 105 bytes for each transfer |
| Only the last message of an update has a follow-up | 137 bytes for each earlier one |
| The records and the offer that follow a small update wait for the status message | About 450 bytes with 2 robots, 600 with 8 |

The first attempt had a limit of 12 KiB and all follow-ups. Builds then cost from 0.2% less to 0.7% more than with release 3.

| kB at 2/600, mean of 3 updates at 1, 6 and 6 sites | Release 3, at 0, 1 and 3% loss | Before | After |
|---|---|---|---|
| 3 kB | 5.8, 5.8, 6.3 | 6.1, 6.2, 6.4 | 5.4, 5.5, 5.5 |
| 32 kB | 36.7, 37.3, 37.5 | 36.7, 37.2, 38.1 | 35.6, 36.0, 36.4 |
| 50 kB | 56.6, 57.4, 59.4 | 56.2, 57.0, 58.5 | 54.5, 55.0, 56.5 |
| 200 kB | 217.2, 221.3, 227.4 | 216.7, 217.0, 221.3 | 215.4, 216.8, 221.8 |
| Three builds, at 1, 2 and 2 sites | 46.5, 47.1, 48.2 | 49.4, 49.5, 52.1 | 46.0, 46.5, 48.1 |

The builds gain little, because their parts now travel as in release 3. With loss, two of their six means were up to 1% above release 3's, which is less than one retransmission.

## The price

50 kB at 1% loss has no repair packet, so a third of such updates take another round trip, as over TCP. Side by side at 5/800/1%, 200 kB took 1.6 to 1.7 s in all 16 runs before and in 15 after; one took 2.4 s.
200 kB at 5/800/3% took 2.5 to 4.4 s in three of six runs, and 1.7 to 1.8 s in the others.
A release that follows a small update within a second finds no offer, and needs one more round trip.

## The end of a large download

The log of 10 MB at 5/800 had no repair packet at all. The leader stated the bytes that had not arrived, where the node expected those without a credit. With a full window, no credit looked like the last.
The simulation passes the right value itself, so it had missed that. A later 10 MB at 1% loss took 1.17 to 1.21 floors before (4 sites), and 1.14 to 1.21 after (12 sites, of which 11 were within 1.17).
At 3% it took 1.18 to 1.30.

Of 18.4 s, headers and retransmissions take 16.85, the wait for the first credit 0.8, the last packet's path 0.4, and storing the image the rest. Only a standing credit above 64 KiB would remove that wait.
The one slow site had lost the TCP packet with its plan.

## A recipe that displaced the first segments

`TestFirstSegmentsNeedNoCreditAndCrossOnce` failed on a loaded machine. If a bundle took over 100 ms to encode, the node pushed the recipe alone, and then sent no first segments, which costs the update a round trip.
It now holds a lone recipe back when the plan's new files alone exceed the credit. With that delay set to 1 µs, the test failed before the change and passed after it.
