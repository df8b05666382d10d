# Usage of past months, and the status token

Release 3 kept one month's count for each site and node, and reset it at the month's first packet. Prometheus's token could pull every image.

## Where a past month lives

| Option | Result |
|---|---|
| A list of months in each node's checkpoint | Rejected. Checkpoints are rewritten every minute and mirrored by every node: 12 months would multiply both |
| One node stores the cumulative count at midnight | Rejected. It needs a quorum and a right clock at that moment |
| **Two months in each counter, and an archive of their sums** | Chosen. Any node has a month to archive a sum. No leader is needed |

The archive takes the maximum of what it has and a node's sum. A sum is too low once a busy node has moved two months on while an idle one
still holds its part, and never too high. The same rule admits bytes that a restarted node recovers late.

A first plan deleted months after three years. One wrong median clock would then have deleted everything, and the user's 300 sites need 9 KB a month,
so nothing is deleted. At 50,000 sites that is 18 MB a year.

The old counter also lost a month's count when the clock jumped ahead and back, which reset the budget. It now returns to its previous month.

Two months in each counter still lost the count after two wrong months in a row. Any fixed number fails after that many, and the archive cannot restore one node's part of a sum.
So the wall clock now deletes nothing: a counter drops a month after 32 days of the cluster's uptime without use, as read at a complete run of the archive. With right clocks it holds two or three months.

## A token for one site

The token's `Site` field makes a caller a member of that site in a dozen places: metering, access patterns, revocation. So the limit is a separate field.
Routes opt in with their own scope, `ScopeSiteStatus`, so a new route refuses such a token until its handler filters.

## Replication in a scrape

A survey asks each node about each pack. Its result is reused for 30 times its duration, up to a minute: small registries are always current, and
a large one spends about 3% of the time on it, however often it is scraped.
