# Upgrading a fleet of release 1

The credit stream replaced the download routes, and the state that agents publish on the LAN changed, so neither release downloads from
the other. Tests with the real binary of release 1 showed what a mixed fleet did:

| Situation | Result |
|---|---|
| Old agents, new nodes | Each retry requested a plan and then failed on a missing route |
| Both kinds of agent at a site | One kind had the lease. The other said `site leader is unreachable over the LAN`, and by the code asked again every minute, with a TLS handshake |
| New agents, old nodes | By the code, the leader kept a lease without a signed grant after the nodes were upgraded, so no peer would follow it |

| Option | Verdict |
|---|---|
| Keep the old download route | Rejected. Its bytes bypass the lease's record of sent segments, and it needs the old encoders, or sends whole files |
| Let old agents copy files from new ones | Started, on the wrong guess that both kinds read each other's state. They do not, so new agents would have to publish both formats |
| A separate lease and a hold for old agents | Chosen. Release 1 already obeys holds and shows their reason, so it needs no change and requests nothing |

With the choice, upgrading three nodes costs a waiting site of three robots 3 to 7 KB, and an upgrade two thirds into a 12.0 MB download
12.08 MB (TCP payload, `internal/localcluster/upgrade_site_test.go`). The price is that robots receive no release between the upgrade of the
nodes and their own.

**Review of the narrowed node test.** Pulls left its continuous load when the routes changed. Pushes, tag moves and each release's pulls through
its own nodes remain, but tag reads had no load either, and are back. "No loss of availability" therefore holds for everything except downloads by release 1.

The hold and the separate lease are [removed](removals.md): agents of release 1 are now refused.

## Withdrawn robots in the status of release 3

A node of release 3 keeps each site's withdrawals to itself, and resolves a tag only for the caller's own site. So `wisp fleet status` replays the tag's history with the importer of the conversion.
Without the node's table, it takes a `rollout start --percent 100` of an earlier version for a `tag set`.
