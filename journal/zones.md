# Zones

## Problem

Placement and standby connections ignored which nodes fail together. With three of nine nodes stopped, 2 of a version's 300 packs had no replica, and its pull
failed. With two of five stopped, a tenth of the sites had both connections on those nodes, and got the next release after 90 s.

## One rule for both kinds of cluster

A node's **failure domain** is its zone or, without zones, the node itself. Placement, the write quorum, a push's confirmation and the count of under-replicated packs
all count domains. So a cluster without zones runs the same code with its former results, and giving a cluster zones needs no migration: its packs become
under-replicated, and repair moves them.

| Question | Chosen | Rejected |
|---|---|---|
| Where a zone is recorded | In the metadata. The configuration counts only for a new cluster | In each node's configuration: nodes would get zones one at a time, through layouts that are invalid |
| A zone with exactly half of the voters | Refused for a new cluster and by `set-zones`; a warning during growth | Refusing it always: three nodes could never become five |
| Nodes that store but do not vote | Not built. Six to nine voters keep working, can get zones, or shrink by drain and removal | Each would be a learner in every recovery rule, and would still copy all metadata |
| Repair during a zone's outage | None for 6 hours, unless a pack has one holder | Never: with one node in each zone, a dead disk would not be replaced |
| A restart during a zone's outage | It waits for 4 of 5 nodes, as before | A lower count loses writes when one disk is old |

Two races were found by reading. A node that planned to unlist replicas before a change of zones could remove the only copy in a second zone afterwards, so that
transaction now compares the records of the nodes that it keeps. And the nodes of a zone return seconds apart: the first would have copied everything from the others' share,
because their outage had long exceeded a minute. Their delay now starts again.

## Standby connections

One of a site's connections must outlast each failure that the cluster outlasts. With zones, that takes one standby connection in another zone. Five nodes without zones need two,
at 3 KB an hour each. More would be useless, because three failures can make packs unreadable.

The client learns a node's zone from its response, and dials again if it equals that of the session. That wastes a handshake for one site in five with zones of 2, 2 and 1.
A list of endpoints by zone would avoid it, but means nothing behind a load balancer or a name with several addresses.

After an alert, the client used to ping its node and dial another, which takes two round trips. It now continues on the standby connection at once. The trap is a
node that is itself cut off: it reports all others as failed, and would attract their sites. So only an alert counts whose sender has heard from a majority since the failed ping began.
A link that fails repeatedly would still move sites every 10 s, at 10 KB each time, so a client does this once in 10 minutes.

With 100 emulated sites on unshaped links, two of five nodes fell silent just before a release. Its p99 was 2.5 s without zones and 1.8 s with them, in one run each.

**The target of 5 s for 200 KB to 300 sites is missed.** Behind uplinks of 1-5 Mbit/s, 300-800 ms and 0-3% loss, on a saturated machine, two runs had a p99 of 7.6 and 9.3 s when the Raft leader lost power,
11.6 and 8.4 s for another node, and 5.4 and 5.5 s without any fault. So the download itself must become faster. The gain of the immediate switch was not measured by itself.
[Failover latency](failover-latency.md) shows where that time goes.

## Returning sessions

| Option | Objection |
|---|---|
| Each client returns to the first of its endpoints | A hedged dial also picks others, so sites would move without any failure. It has no meaning behind a load balancer |
| After an alert of a recovery, each site moves with probability 1/n | A node that kept its sessions through a short pause would get twice its share |
| Nodes compare their counts, and ask idle sites to move (chosen) | Sites that list only some nodes can keep the counts uneven, so a node receives sites only in its first 30 minutes |

In a model with 3,000 sessions and two returning nodes, at most 120 move in 5 s, and all counts are within 10% of the mean after three minutes. With 100 emulated sites, the two nodes of a returning zone had received 18 and 17 after 75 s.

## Checks

One seed in seven of the collection simulation also runs with zones, and its invariant counts zones. With a placement that ignores them, seed 49 violates it.
The `zone-loss` schedule erases three of nine disks and runs `fsck` before they return; the same mutation failed its first run, at the second fault.
Five runs of `zones` and `zone-loss` had no violation.
