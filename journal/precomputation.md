# Precomputation for many base versions

## Problem

Only 8 plans were precomputed for a tag. With 163 distinct bases on 600 sites, a release that was promoted 10 s after its push computed 314 parts on demand, and its p99 rose from 3 to 34 s.
Each part was also a pack of its own, with a catalog record and about four Raft proposals.

## Design

[Later changes](pushed-build.md) overlap the common plans, and start the largest bundles during the upload.

The 8 common plans are computed as before, one at a time in the loop over tag updates. The histories of 99% of the repository's sites follow as *rare* jobs, outside that loop,
so that hundreds of plans do not delay the first plan of the next build.

| Question | Choice | Why not otherwise |
|---|---|---|
| Which versions | The 4 most recently tagged | A build machine gives each build a new tag, so "the tag's latest" would never drop any. A promotion finds its version still there |
| Priority | After all other precomputed jobs. A bundle with over 4 MiB of input is preemptible, as deferred bundles are | With all of them preemptible, they would get half of the workers, and none for 3 s after each tag move. With none, a small update could wait a minute for a worker |
| Encoding | Deltas are encoded in full. Deferred bundles get the quick encoding, and the best one once a site asks | The first record of a key wins, so a cheaper delta would stay, and cost uplink bytes, which are the main number. Modelling new content for a base that may never ask is what costs most |
| Packs | Rare results wait 250 ms, and share one pack | Results that a site waits for keep their own pack: they are rarely simultaneous, and a delay would add to the release |

The first shared writer let each job sleep and then flush. In a steady stream every job's timer then flushed the one or two results that had arrived since the last, so it was
replaced before it ran: the flush sleeps, and a node writes at most four such packs a second.

`TestPrecomputationCoversNinetyNinePercentOfSites` checks that 20 bases need no encoder on request, and that the rarest 1% is left out.

## Encoding during the push

A plan reads samples of every changed file to choose its base, and the keys of its bundles depend on all of them. So no bundle can be encoded before the last file has arrived,
without a second way to divide files. Encoding instead starts when the manifests are validated and every object is stored, which [a preparation waits for](push-to-start.md) during the upload. That hides the rest of the confirmation, which is
most of a push on a slow disk. It must not start earlier: an encoder treats an unreadable file as absent, and its larger result would be recorded for every site.

## Offers instead of reports

Robots retain older images, and a site's request names them as bases. Reports name only the current ones, so from the second build on, a site often
[waited for a second plan](push-to-start.md#what-the-measurement-showed). A standing offer has the bases and codecs of that request, so precomputation now starts from it.

| Question | Choice | Why not otherwise |
|---|---|---|
| Source of the bases | The offers that sessions already hold in memory | Older images in reports would cost uplink bytes and etcd space. Inferring them from previous versions fails after a robot's collection. Ignoring them in plans would cost bytes |
| Sites on other nodes and edges | A node asks all core nodes, which also run the sessions of edges, and waits at most 500 ms | With only its own offers, each node would rank differently, and could not tell which reports an offer replaces |
| Bound | A node removes site data, groups equal offers and returns its 1,024 largest groups: about 1 MiB, plus the sites' names. The limits on common and rare plans are unchanged | One entry for each of 50,000 sites would be up to 50 MB |
| Who plans during an upload | All core nodes; each job still runs on one | The node of a site's session compares each base with the target to find the plan's key. It would do that only after the tag's move |

Requests and plans are unchanged, and so are an update's bytes. A site without an offer still gets the plan for its reports: it is offline, has a rate limit, a hold or partial images,
or its node is of release 3. An offer follows an installation within about a second, so a push in that second can still miss. The plan from the tag's previous version alone is still computed, second, for the tag's history.

`TestNoPlanIsComputedAfterTheTagMoves` promotes four consecutive builds to two agents, through a node that did not receive the push and through an edge. No plan is computed after any move.
Without the offers, the second build's plan is never precomputed, and the test fails. The gain in time is **not measured**: two attempts to compare the commits timed out while they generated
the medium corpus, which takes about three minutes. Nor is the cost for 50,000 sites. No test covers the notice of an upload to the other nodes.

## Faults that an independent test found

A model that had not written the code found both by reading, and reproduced them with the tests below.

| Fault | Effect | Fix | Test |
|---|---|---|---|
| A push is interrupted, and a collection frees its files before or while its plan is computed | The plan had no base for a renamed file. The repeated push has the same key, so its sites would get 100,014 bytes instead of under 10,000 | A precomputed plan is recorded only if the files of its bundles are still stored. That is one lookup for each. Files that are collected and uploaded again within one planning still pass | `TestPlanOfAnUploadThatLostItsFilesIsNotRecorded` |
| An offer names a stored object that is no manifest | The first error ended the precomputation for all later sites, and for the rare plans | It continues, and logs the first error | `TestInvalidBaseOfOneOfferPreventsNoOtherPlan` |

With real processes, four consecutive builds needed no plan after their promotion to five sites: two with limited access, two behind an edge, one with two repositories, and one with an agent of release 3.
So did a site with site data. **Open:** a site that kept an image after it had lost access to its repository waited for 1 to 3 plans at each of four builds.
Precomputation uses that base, whereas the site must describe it first.

## Measurements

`go test ./internal/registry/planner -run '^$' -bench Coverage -benchtime 1x -cpu 4`, one run on a loaded machine: 99 of 100 bases of a 2 MB image had their plans 5.3 s after the push,
in 32 packs instead of 198. A promotion to real sites was not timed. At the real size, 100 bases that differ by 360 MB need about 80 CPU minutes by extrapolation, so such a release must be staged for several minutes.
