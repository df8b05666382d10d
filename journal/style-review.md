# Review of duplication, dead code and names

Problem: in 92,000 lines of Go, a function can exist twice or have lost its last caller.

| Method | Result |
|---|---|
| Equal runs of six lines | 233 pairs. The first 70 were mostly import blocks and declarations of the same shape. |
| Similarity of function bodies (token pairs), and equal names in two packages | Found most real copies: digest lists (3), the stream handler, the dedicated thread for namespaces (2) and polling in tests (3). |
| Reading and text search | Cancellable sleeps (4 copies of `notify.Sleep`), codec ID lists (4), loop-disk set-up and a build overlay. |
| `deadcode`, with and without `-test` | Nothing with tests. Without them, outside the test-support packages: `ScanLayer`, now in a test file, and `Layer.Size` and `CompareDirectories`, which tests use. |
| Reference counts from the type checker | Three unused methods that `deadcode` did not report: `Transfer.SignedPlan`, `Table.Watch` and `Store.AddNode`. |
| Fields that are never read or assigned by name | Mostly false positives: flags, templates, positional literals and struct comparisons use them. None was removed. |

The longest file had 377 lines and the longest function under 60, so files were split by job, not by size.
Unexported functions with one-word names now have a verb and a noun.

The store's power-loss tests now use `lab/fault/disk`. They still fail without the filesystem sync (one of two tests) and
without the directory sync (both).

Kept: three-line test assertions, and the tests' content generators, whose output golden files and size limits depend on.

## The changes since 62b570f

A model that wrote none of them read most of the changes to the registry, the agent, the client and the manifest formats. It read parts of
`agent/site`, `transport` and `delta`, and nothing of `lab`.

| Finding | Result |
|---|---|
| `ReadManifestDiff` checked the visibility of its target, but not of its bases. A limited token learned that another repository's manifest exists, and which entries it shares with its own | Fixed, with a test |
| If an image's previous manifest had been collected, the snapshotter reported the sum of both sizes | Fixed, with a test |
| A plan's ID gives access to its deltas if its target is visible | Reproduced; see [repository-isolation.md](repository-isolation.md#what-remains) |
| An OCI manifest's record merges the references of all pushes. A token that pushes the same manifest without a non-distributable layer may thus read another repository's copy | From reading; not reproduced |
| A manifest may have an xattr named `\xff`, which `attachHardlinks` takes for its own marker. Linux refuses that name | From reading; not reproduced |
| `deadcode -test` | Nothing. Without `-test`, `manifest.NewChunked` is also unreachable; the tests of `recipe` use it |
| Equal runs of six lines | 18 pairs, mostly import blocks |

`peer.selectLargeObjects` still opens each object before the response opens it again. Avoiding that needs a size lookup in `peer.Config`.

`scripts/fuzz.sh` ran 16 targets at b4b6ef6 for about 9 minutes, all at once on 8 cores of an overloaded machine, and found nothing.
That is well under 10 CPU minutes each, and too few executions for the round trip of `delta`.

| Package | Executions |
|---|---|
| `agent/decoding/patch` | `FuzzPatch` 2,418,668 |
| `agent/peer` | `FuzzCompressedStream` 762,527 |
| `bundle` | `FuzzDecode` 71,728 |
| `delta` | `FuzzDecode` 51,377, `FuzzDecodeWindow` 85,375, `FuzzRoundTrip` 1,148 |
| `delta/gpu` | `FuzzDecode` 150,755, `FuzzRoundTrip` 28,928 |
| `delta/recompress` | `FuzzDecode` 389,793, `FuzzRoundTrip` 902,741 |
| `delta/weights` | `FuzzDecode` 673,042, `FuzzEncode` 64,396 |
| `manifest` | `FuzzDecodeDiff` 1,015,996, `FuzzLoad` 945,712 |
| `registry/packstore/pack` | `FuzzPack` 1,974,012 |
| `wire` | `FuzzReadBlock` 1,515,512 |

Not fuzzed, although their packages changed: `FuzzBuildReply`, `FuzzMatchModels`, `FuzzDecodeVersion`, `FuzzDecodeEntry`, and the targets of `agent`, `agent/store`,
`agent/transfer`, `client`, `delta/container`, `durable`, `protocol`, `recipe`, `registry/distribution`, `registry/fleet`, `registry/server`, `lab/link` and `lab/scenario`.
