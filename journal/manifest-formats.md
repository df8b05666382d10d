# Manifest pages and diffs

## Problem

A manifest of a real file tree is megabytes, and a typical update changes a few entries. The test tree here is `/usr` of a
Debian development machine: 151,326 entries, 118,394 distinct contents, 6.7 GB. Its pages total 8,314,645 bytes, and its
most compact whole encoding 4,589,148 bytes, which is 18 s of a 2 Mbps link. Each figure below is one run.

## Decisions

- **Paths are a depth and a name in diffs.** A moved directory's contents then equal their base entries, so the format
  needs no rename operation. The encoder finds the old index by path, by content, or by three consecutive names; the last
  works when every file in the directory changed too.
- **Digests of bundled files are omitted.** The robot hashes those files anyway, and the root digest verifies them.
- **Mtimes have their own pages and their own predictor.** The predictor keeps one rule for each file type, one for changed
  files and one for new files, because a build often changes only one of those classes.
- **A hardlink group is named after its first path.** Sequential group numbers would change every later page that has a link.
- **Loading encodes the manifest again** and compares root digests. That is 61% of `Load`'s CPU time (profile of the
  180,000-file benchmark). Without it, the registry could accept pages with other boundaries, and every robot would then
  fail the root check of that version.

| Change to the test tree | Recipe | Diff with all digests | New pages | Their bytes |
|---|--:|--:|--:|--:|
| No base | 802,624 | 4,589,148 | 1,451 | 8,314,645 |
| 117 random files | 516 | 4,232 | 226 | 1,649,146 |
| 3,927 random files | 8,525 | 134,066 | 1,138 | 7,847,195 |
| `usr/share` moved to `data` | 70 | 70 | 494 | 2,931,390 |
| `usr/lib` renamed | 72 | 72 | 693 | 4,043,476 |
| All mtimes set to one value | 65 | 65 | 170 | 8,040 |
| Directory mtimes set to one value | 41 | 41 | 152 | 284,547 |
| Mtime increases by 1 s every 500 entries | 2,194 | 2,194 | 177 | 9,273 |
| Random mtimes, 6 bits each (entropy 113,495 bytes) | 132,142 | 132,142 | 178 | 454,370 |
| Mtimes increasing by 20 random bits of nanoseconds (entropy 378,317 bytes) | 461,012 | 461,012 | 178 | 762,018 |

The byte columns isolate two gains. For 3,927 files, a diff instead of the changed pages (uncompressed) saves a factor
of 59, and omitting digests a further factor of 16.

## Arithmetic coding of mtimes

The table above is for mtimes as varints compressed by zstd. They now have an arithmetic-coded stream. Diff bytes for the
synthetic 18,000-file image with a new mtime on every entry (`go test -run Entropy -v ./internal/manifest`):

| New mtimes | Entropy | Varints and zstd | Arithmetic coder |
|---|--:|--:|--:|
| Increasing by 0 to 2 s | 3,923 | 8,338 | 4,590 |
| Increasing by 0 to 4 timer ticks | 5,748 | 15,031 | 6,828 |
| Increasing by 20 random bits of nanoseconds | 49,508 | 61,363 | 49,969 |
| Random second of a minute | 14,622 | 17,520 | 15,806 |
| Random second of a year | 61,663 | 72,451 | 62,950 |
| Random microsecond of 10 minutes | 72,183 | 110,231 | 73,483 |
| Random nanosecond of an hour | 103,251 | 119,757 | 104,562 |
| Old mtime plus an hour and 0 to 99 s | 16,446 | 132,546 | 17,953 |

The first model needed two corrections. It modelled a further bit only after 24 values with the same prefix, which learned
timer ticks too slowly (9,256 bytes); a bit that has had only one value now needs 3. It also chose the unit from the mtime
alone, so whole seconds added to nanosecond mtimes cost 78,211 bytes; equal nanoseconds now have their own unit.

## Remaining costs

- Uniformly scattered changes to 3% of the files rewrite 94% of the page bytes, at 128 entries a page. That costs registry
  and robot disk, not uplink bytes. Smaller pages would share more and multiply the objects of a manifest; no other size was measured.
- A loaded manifest of 199,803 entries retains 42 MiB. A columnar layout would be smaller, but every caller would need
  accessors instead of a slice of structs. A manifest rebuilt from a diff shares unchanged paths with its base.
