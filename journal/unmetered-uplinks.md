# Robots with two uplinks

A robot with a modem and a depot's Wi-Fi used whichever had the default route, every byte counted against the budget, and the lease ignored which robot was docked.

| Decision | Rejected |
|---|---|
| The operator names interfaces, and sockets are bound to one with `SO_BINDTODEVICE` | NetworkManager's `metered` property: many robots lack it, and it guesses. Following the default route: that is usually the modem, for the robot's own traffic |
| An interface counts after a TLS handshake with the registry, until it goes down or a dial fails | Its link state alone: a captive portal has one. Periodic tests: 100,000 robots would make 1,700 handshakes a second at one a minute. A stale claim costs one change of leader |
| A metered leader stops its credits and yields, also to itself | A rule in the registry's comparison of challengers: nodes of release 3 would decide differently, and a takeover repeats a window |
| The preference ranks before the failure count, and is suspended for 2 minutes after a failure | After the count, which never falls: one failure would end the preference for good |
| The lease records that its session is unmetered, and each request has a header for the meter | Only the header: an edge checks credits with a core node that sees no request |
| The leader requests descriptors until it knows whether a plan exceeds the limit | The plan's output size: a delta of 2 MB for a file of 1 GB would wait |

The limit applies to what is left of each plan, so a download that has almost finished on Wi-Fi ends on the modem, and several small updates can together exceed it. The budget bounds those.

In network namespaces, a held update of 3 MiB cost the metered link 6 KB, and the docked follower had the lease 0.4 s after its interface was selected.
Interfaces are tested one after another, so one that drops all packets delays the next by 10 s.

Not tested: IPv6, strict reverse-path filtering, an edge, and agents of release 3 in the same site.
