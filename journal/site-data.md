# Site data

## The problem

Maps went to sites as admin pins of one shared tag. In a trial, a robot pulled another site's map, each change needed an admin token, a map from amd64 made
a release amd64-only, and the application's health check failed on the map.

## Where a site's data is stored

Only the last option was built. The others were rejected from reading the code, without measurements.

| Option | Why not, or why |
|---|---|
| Pins of one tag, with an owner on each version | 50,000 pins in one tag's state. Retention, history and rollback are per tag, and visibility is per repository, so all four need a second form |
| A repository for each site, which the registry renames to `maps` in records | The robot needs no setting, and shows the short name. But sessions, reports, withdrawals, plans, collection roots and restores all name references, and one missed translation is a leak. A robot that moves would also hold a higher sequence than its new site's tag, which looks like lost writes |
| The robot follows both the site's and the shared tag, and prefers the first | It can get the shared one first, and drive with a wrong map |
| **A repository for each site, `wisp-site/SITE/NAME`, which the agent selects** | Tags, history, rollback, retention, signatures and backups work unchanged, and no record lists sites. The name is valid in release 3, whose leaders relay it. It costs one key, `site_data`, and long names in the status |

## Who can read it

Tokens with repository patterns already had checks on every route, edges included, but the default site has no patterns and skipped them.
A list of hidden content for such tokens would fail open for a deleted or uncommitted version. So the registry gives them patterns, `*` and the site's own prefix,
and `*` does not match site data.

Those checks cost an edge one call to a core node for each part, and a plan one record of its readers. They therefore start with the first site data. One record says so,
and is written before the first upload, by a route that release 3 lacks. Its first version used an update that skips unchanged values, and would have written nothing.

Three things would have grown with the number of sites, and are cut:

- A site's map would be a base of the application's plan, and its patterns a reader of that plan. Plans for shared repositories ignore both.
- Every site's history would be distinct, so the precomputation would cover few sites. It ignores site data, and skips its pushes.
- The guards of a push, the cost baselines and the tag metrics would visit or list every site.

I missed a fourth until the benchmark: the fleet summary loaded every followed tag for each request, through a cache of 4,096 states. At 50,000 sites the application's
`rollout status` took 5.8 s and the page 9.8 s. The summary now keeps unchanged tags of site data, which also have their own cache, and selects the listed tags before it
describes them: 0.18 s and 0.45 s. The changes were measured only together, and the machine's load was lower in the second run.

A rollout to 16 sites behind one edge, on real processes, showed three more. Each release replaced 24 MiB in six bundles, and each case ran twice on a heavily loaded machine.

| One release | Calls of the edge that authorize a part | Range reads of etcd |
|---|---|---|
| Without site data | 0 | 1,359 |
| With it, at first | 208 and 234 | 1,569 and 1,553 |
| With it, now | 6 and 6 | 1,357 and 1,260 |

The edge asked for each site and stream. A core node now answers with the patterns that suffice, `*` for a shared image, and the edge keeps that. A core node read the bundle's
record from etcd for each request, and now uses its mirror. All sites competed for the one write of a plan's reader, and now share it. These were measured only together. All sites got the same
plan in every case. The time of a rollout, 9 to 11 s in every case, was mostly the delay of reports.

Equal files at two sites get different manifests, through a label, so that no plan or index entry collects sites.

An agent of release 3 keeps what it has relayed, and nothing can make it delete that. The registry knows the former site of its key, and so refuses the move. Refusing only moves from sites
that have data now would miss deleted data. A robot that enrolls with a new key and an old store is not recognized.

## Files without a platform

Listing one manifest under each common platform would let release 3 follow such a tag, but its Docker import would treat the files as an image, and a release
would gain platforms. The platform is `any/any`, and the registry refuses it for a tag that release 3 follows.

## The directory

Hardlinks into the store would save the copy, but the store's files are immutable and have one mode, and the directory may be on another filesystem.
The first tree names had 70 bytes with their directory. A rollback then failed on a full ext4 disk, which needs a block for a symlink of 60 bytes or more.
