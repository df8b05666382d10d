# Original layers: recipes over the file store

**Problem.** A standard pull must return the pushed bytes, and robots need files. Storing both takes more space than a
plain registry. The target was one fifth of docker-registry's disk use per replica.

## Measurements

`wisp-lab oci CORPUS` on the medium corpus: build-0 and 20 further builds of a 1.2 GB image, compressed by klauspost's
gzip at its default level. Three nodes on one idle 32-core AMD EPYC machine. Sizes agreed within 0.3% in two runs on
two machines; times are from one run.

| Storage | Disk per replica | Share | skopeo pull of the last build |
|---|--:|--:|--:|
| docker-registry 2.8.2 | 1,598 MB | 100% | 4.0 s |
| Files and original layers (`keep_original_layers`, or before a collection) | 2,252 MB | 141% | 3.3 s |
| Files and recipes | 638 MB | 40% | 7.4 s |

Recipes take 3.5 times less space and make a standard pull 2.3 times slower. Robots never pull layers, so recipes are the
default. The collection that converted the series took 55 s, and that run used about 790 more CPU seconds than the runs
without collection and pulls. A 4-core node will need minutes for it, and its pulls will be slower than the one above.

**The target is missed, and recipes cannot reach it on this series.** One fifth is 320 MB, but the first build alone is
470 MB as gzip layers, and about the same as files. The 20 further builds add 1,129 MB to docker-registry and about
166 MB to Wisp, or 15%.

## Stronger compression and deltas

Each option was measured by itself on the distinct files of the series, outside the registry, on a loaded machine. The
sums leave out manifests, recipes and pack indexes, which take about 12 MB.

| Stored form | First build | 20 further builds | Share | Encoding, CPU s |
|---|--:|--:|--:|--:|
| Chunks of 1 MiB at klauspost zstd's fastest level (current) | 470 MB | 156 MB | 39% | 11 |
| Default level | 448 MB | 152 MB | 37% | 19 |
| Better level | 438 MB | 150 MB | 37% | 38 |
| Best level | 417 MB | 143 MB | 35% | 115 |
| Changed files as `zstd -9 --patch-from` the previous file at their path | 470 MB | 73 MB | 34% | 21 |
| The first build as one stream, `zstd -12 --long=30` | 339 MB | 156 MB | 31% | not measured |

Even the last two together give 26%, so none was built into the registry. The best level saves 11% for ten times the CPU,
and a collection would have to rewrite and replicate packs that hold no garbage. Deltas save 13%, but each read would
follow a chain of bases, collection would have to keep or replace those, and one damaged base would lose many files. One
stream has no random access. Wisp's own delta codecs were not measured here: with deltas of zero bytes, the share is 29%.

## Choices

Only the chosen options were built.

- **Deflate records, not recompression.** Running the same Go compressor again would make stored data depend on a library
  version. The [records](deflate-streams.md) depend only on frozen models. No such model exists for zstd.
- **Segments of 4 MiB.** Each has a digest and is rebuilt by itself, so ranges are cheap, a pull uses several cores, and
  no unverified byte is sent.
- **Conversion inside a collection,** not after each push. Only a collection frees the original anyway. New images keep
  their fast pulls, conversion does not compete with the next push, and there is no second scheduler.
- **File lists in pages with content-defined boundaries,** so that marking reads the pages that rebuilt layers share once.
- **The generated layer of a `wisp push` version is a recipe too.** A reference to the version would be smaller, but a
  client can build another image on that layer, which would break when the version is deleted.
