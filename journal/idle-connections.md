# Detecting a dead idle connection

In fault run `mixed` seed 51400, a site's idle connection was silently dropped. Its leader pinged after 150 s and waited 30 s more,
whereas the convergence checker allows 120 s for the whole update. Idle traffic must stay under 10 KB of IP bytes an hour.

The first and last rows' traffic is measured. The others are computed from 247 bytes for a ping and 104 for a TCP keepalive.

| Option | KB an hour | Dropped by a NAT | Paused node or stalled TCP proxy |
|---|--:|--:|--:|
| Ping after 150 s (before) | 5.8 | 180 s | 180 s |
| Ping after 95 s | 9.4 | 105 s | 105 s |
| TCP keepalive after 60 s, ping after 10 minutes | 7.1 | 75 s | 610 s |
| TCP keepalive after 80 s, ping after 150 s | 8.4 | 95 s | 160 s |
| **Heartbeat from the registry after 75 s (chosen)** | 8.4 to 9.0 | 90 s | 90 s |

A kernel or a proxy answers TCP keepalives for a process that hangs. What a leader must know is that the registry's messages reach
it, and that needs no reply: a heartbeat and its acknowledgment cost about 140 bytes. Any frame postpones the HTTP/2 client's ping,
so the client needed only shorter timers. It now pings only when a heartbeat is 5 s late, so a lost heartbeat closes nothing.

The leader no longer sends anything unasked, so the registry pings it every 295 s, in place of the fourth heartbeat. Sending both
cost 10.0 KB in the test's model. A site is now shown as offline after 7 minutes instead of 6.

Six sites idled for 30 minutes on the link emulator: 4,182 bytes at both sites with 1% loss, and 4,182 to 4,480 at four with 3%.
`scenarios/dropped-connection.toml` drops the connection just after its last use, which is the worst case: the sites were ready
after 83.7 s (2/600/1%) and 88.5 s (2/800/3%). Seed 51400 then passed, which alone is weak evidence, because process timing varies.
`TestIdleSessionDetectsDroppedConnection` drops the connection at every phase of the cycle, on a simulated clock.

## A wrong estimate of the idle timeout

In the [first run with 50,000 sites](main-job-profile.md), overloaded nodes ended each session two or three times. About 125 sites saw two ends after similar idle times of 8 to 11 s,
took that for a NAT's timeout, and asked for a heartbeat every 6 s. That is 2 MB a day, and they also dropped their standby connections. The estimate was to last a day,
but its age was checked only at the next failure, so it never expired on a good link. The lab noticed because those uplinks were never idle.

Ignoring every orderly end failed the test with HAProxy, which ends idle streams that way. An edge now sends an empty message first, so the session was not idle, also for agents of release 3.
An estimate now expires without a failure: the first after an hour, which limits a wrong one to 84 KB,
and each later one after eight times as long.
