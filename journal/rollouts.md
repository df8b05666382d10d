# Staged rollouts and fleet status

## Sequences

A staged rollout gives sites different versions of one tag, but a robot accepts only higher sequences, also from peers
and archives. The options were compared by counterexample, not by measurement.

| Option | Outcome |
|---|---|
| A hidden tag per site | A release to all sites is 1,250 writes, beyond etcd's 128 operations per transaction, so it is not atomic |
| The same sequence, a different version per site | One sequence names two versions; a relayed record of the tag's own version can arrive first and block the site's |
| The tag's own record gets the highest sequence | A robot or archive that brings this record to a pinned site overrides the pin |
| **The tag takes N; overrides take N+1 and name their site** | One write per change. The tag's record never displaces an override, and a robot moved between sites cannot spread one |

The cost: every rollout change sends each site a new record, even if its version stays the same.

Selecting sites by `hash(site) < percent` was dropped: 1% of 300 sites would be anything from 0 to about 8. The registry
stores the chosen names instead, so the count is exact and an expansion never removes a site.

## Uplink bytes and progress

Counting at the leader loses the count when the leader dies, and misses retransmissions. The registry reads `TCP_INFO` of
each site's sockets instead, which costs no uplink byte. One record per site would be 625 writes a second with 1,250 sites
downloading; one record per node is a write every 2 s, whatever the fleet's size.

A download's total size is unknown until its last bundle is encoded, so the leader estimates it from the descriptors that
it has. Short updates send no progress at all.

The page is rendered on the server, with one row per site and a plot of 501 points. For 10,000 robots it is 307 KB and
takes 0.10 s on a loaded machine, including the generation of the input
(`go test ./internal/registry/dashboard -run '^$' -bench .`).
