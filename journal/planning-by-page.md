# Planning by Merkle page

**Problem.** A plan loaded, validated and re-encoded the target and every base, and compared all their entries, whatever had changed.

A chunk (about 1,000 entries) is named by its pages, so versions share decoded chunks through weak pointers. An LRU cache of chunks was the
alternative: it would have needed a second cache of their lists, and could evict a chunk that a cached manifest still holds.

Planning then runs unchanged on manifests that omit the chunks which all have. Two things depend on the omitted ones:

- A changed file may equal an unchanged one. Each chunk keeps 4 bytes of each digest, and scanning those is the only step that is linear in the image.
- A file at a new path may resemble any file. Such a plan uses whole manifests, which costs a copy of the cached chunks.

`TestPlanningByChunkEqualsPlanningByManifest` compares the recipes of both ways. A file whose old version at the same path is useless is compared
with the files of the changed chunks only.

## Reaching 50 ms

| State | No hardlinks | 900 hardlink groups |
|---|--:|--:|
| First version | 54-76 ms | 203-234 ms |
| With the three changes below, on a loaded machine | 31 ms | 27 ms |

- The 8 comparisons were two thirds of the first figure. They copied the differing chunks, and put all their digests into a map to find duplicates.
  They now read the chunks in place, and look up only the changed digests.
- A subset included whole hardlink groups, and a group in every package chained up to 80,000 entries together, for the robot too. An incomplete
  group now travels as a reserved xattr, which needs no change to the diff. An image with a real xattr of that name gets a whole recipe.
- A recipe above 256 bytes was also encoded from the whole manifests, in case that is shorter. That is skipped if no path changes.

## Many sites at once

Sites share the plan, but each request still reads two records and signs three messages: 0.26 ms of CPU time, half of it signing. For 12,500 sites
that is 3.3 s over all cores of all nodes, so a cache of whole responses was not built.

## Small updates during large ones

Jobs ran in their order of arrival, so a one-file update could queue behind a dozen CUDA units of 10 s each. A job's rank now grows with its plan's size,
and a job may exceed the workers if all running plans are four times as large. A reserved worker would have idled a third of a 4-core node's encoders.
