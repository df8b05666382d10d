# Planning by Merkle page

**Problem.** A plan loaded, validated and re-encoded the target and every base, and compared all their entries, whatever had changed.

A chunk (about 1,000 entries) is named by its pages, so versions share decoded chunks through weak pointers. An LRU cache of chunks was the
alternative: it would have needed a second cache of their lists, and could evict a chunk that a cached manifest still holds.

Planning then runs unchanged on manifests that omit the chunks which all have. Two things depend on the omitted ones:

- A changed file may equal an unchanged one. Each chunk keeps 4 bytes of each digest, and scanning those is the only step that is linear in the image.
- A file at a new path may resemble any file. Such a plan uses whole manifests, which costs a copy of the cached chunks.

`TestPlanningByChunkEqualsPlanningByManifest` compares the recipes of both ways. A file whose old version at the same path is useless is compared
with the files of the changed chunks only.

The benchmark's first result was over 200 ms: its image has a hardlink in every package, and a subset includes whole groups, so that chained up to 80,000
entries together. It now reports both images: 54 to 76 ms without hardlinks and 203 to 234 ms with them, on an idle machine, of which two thirds
are the 8 comparisons in the first case. The target of 50 ms is missed.
