# Planning for many combinations of bases

## Problem

The first run with 50,000 sites had 100 versions in use, each one of three builds of 1.2 GB with a 20 KB file of its own. Offers named 1 to 30 bases, in about 2,500
combinations. A release of 55 kB took over 8 minutes instead of 20 s, because each combination had its own plan, and each plan read the same files again.

Two rules had multiplied the plans. A base was selected if it had another version of a changed file, or, when the target had a new path, any paths of its own.
Both look only at manifests, so they keep every base that *might* help. Usually it did not, and the recipe then dropped it, after the work was done.

## Design

| Question | Choice | Why not otherwise |
|---|---|---|
| Which bases enter a plan's key | The most similar one and each with a missing content, as before. Any other only if its contents may give a file a better base | Building each plan and comparing the results is the cost to avoid. Dropping them all would cost the bytes that they were added to save |
| Versions at the same path | Chunks and sketches decide, as they do in the plan. The result is cached by the versions' digests, so 100 versions of three builds need a few comparisons | A key of manifest roots has 10,000 pairs |
| Files at new paths | The plan's own searches run once for each base, over the contents that the target lacks. A match by an ambiguous name, without similar content, does not count | All parts of split files are named `aa`, so every version seemed to be a base for 200 KB of random data |
| Reads | Sketches, chunk lists and formats are cached by digest, in 128 MiB, with one read at a time. Failures are not cached | A cache of plain bytes would be 25 times as large, and would not save the hashing |
| Limits | Above 1 GiB of versions or 32 MiB of new files, all bases stay | Every node does these reads before it can look a plan up |

Each cached result depends only on its key and on which objects were readable, so nodes agree. Plans that only repair content keep all their bases.

## Measurements

`go test ./internal/registry/planner -run '^$' -bench ManyBases -benchtime 1x -cpu 4 -layout CORPUS -offers N -stride 1`, with the medium corpus. One node and its clients share the
process. One run each on a loaded machine, so the table has CPU seconds, and in parentheses the distinct plan IDs. The row without changes was not run with more offers.

| State | Offers | A build | 200 KB | 200 KB again |
|---|--:|--:|--:|--:|
| Before | 40 | 70 (36) | 20 (27) | 21 (1) |
| Cached sketches and chunk lists | 400 | 54 (190) | 43 (92) | 48 (1) |
| And without useless bases | 400 | 33 (190) | 0.9 (1) | 0.9 (1) |
| The same | 2,500 | 121 (595) | 2.1 (1) | 2.0 (1) |
| And cached formats and holes | 2,500 | 53 (595) | 2.1 (1) | 1.9 (1) |

No download grew: not against the first row's 40 offers, nor against the second row's 400. Some of the 200 KB ones became 9 bytes smaller.
The last row took 32, 1.2 and 1.0 s with two plan workers. `TestOnlyBasesWithUsefulContentDistinguishPlans` fails without the removal of bases.

A wrong guess was that sketches and chunk lists were all of the reading. Probing each changed file for holes, GPU code and its signature reads a few bytes, but decompresses a chunk
of a pack for each, and was over half of what remained.

Two further changes are **not measured**. A node builds a plan for every two cores, 2 to 8 at once, instead of 2. A plan of an update that a site waits for now suspends
background modelling: only bundles did, and here nearly all of those were cached.

## What remains

A recipe names its bases' manifests, so the build needs a plan for each most similar version, and for each pair whose second member does help: 595 plans, of about 35 ms in the planner
and 90 ms with everything else. Three quarters of the former is the encoding of the manifest diff. Fewer plans would need a recipe that names contents instead of manifests, which is another format.
Waiting plans are not ordered by their number of sites: a node sees one request from each other node, however many sites wait there.
