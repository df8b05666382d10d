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

## Defects that an independent test found

Real agents, one run each unless stated, on a loaded machine. Each has a regression test in `client` or `site`.

| Trigger | Before | Cause and change | After |
|---|---|---|---|
| A NAT drops the modem's connection within 1.5 s after the Wi-Fi appears | 12.1 of 12 MB on the modem in 3 of 4 runs | A busy datagram channel outlived its connection, while the new session was unmetered and so unlimited. A metered channel now ends there | 1.4-1.5 MB in 4 runs |
| The registry is down for 72 s | 25.6 of 30 MB on the modem | The interface's tests had backed off to a minute. Each new connection now repeats them | 0.5 MB |
| A build of 4 MB follows a held one, under a limit of 6 MB | Held indefinitely | The leader requested only the first 8 descriptors of a successor, so its size stayed unknown. It now measures successors too | Installed |
| A leader fails at 2/600 after a download at 20 Mbit/s | 1,022 KB repeated | The Wi-Fi's rate and window applied to the modem. Robots now publish a rate for each kind of uplink, and a new channel forgets the window | 468 KB |
| The Wi-Fi of 16 docked robots loses its internet connection during 20 MB | 111 s and 13 leases | Each stale claim took the lease, dialed for 10 s and yielded. When a leader or challenger loses its claim, all others now test theirs at once | 55 s and 4 leases |

The changes to the rate and the window were not measured separately. For stale claims, two other triggers were rejected. A leader without a claim is often never visible, because it yields in the same step.
The loss of any peer's claim would cost a handshake of every robot whenever one undocks.

Correct at once: an interface that is removed, set down, or loses its address or its internet connection during a download, also through edges; a follower of release 3; a site of 36 robots; and, with IPv4 and IPv6 on veth pairs, a missing route and a lost carrier.

Not tested: strict reverse-path filtering.
