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
