# Adopting images that the registry has never seen

## Problem

A robot's Docker image may come from another registry or an earlier build. An unknown base used to cost the target's whole manifest,
32 bytes of digest for each of 180,000 files, and no changed file was a delta.

## Options for the manifest

| The site sends | Result with 3% of the files changed, scattered |
|---|---|
| Its page digests | By calculation 98% of the pages differ, so nearly nothing is saved |
| A hash for each 4 entries | By calculation a fifth of the entries remain literal: 1.4 MB |
| 3 bytes for each entry, without mtimes | 1.97 MB in both directions, mostly the test image's random nanosecond mtimes |
| The same, and 3 bytes for the mtimes of each 8 entries | Chosen: 1.13 MB with those mtimes, 0.93 MB when a rebuild has set whole seconds |

Figures are from `TestOutlineOfALargeImageCostsAboutAMegabyte`. The target was 1 MB, so the first case misses it. Two bytes per entry
would fail 8% of the outlines. A run must begin with two matching hashes, because single 24-bit hashes collide about 2,000 times
among 180,000 entries.

## Deltas

Once the site has the target's manifest, it sends the adopted one as an ordinary diff against it. The registry restores it, checks its root
digest, and uses it as a base without the files that it lacks. This needed no new recipe format. The diff is sent only if it is below 2% of
the missing bytes, because the registry may have none of the old files.

## Sources

The runtimes' own clients export the image, so their contexts, namespaces and storage settings apply. podman converts the config when it
saves in the other format, which would change the manifest's digest, so the format follows the image.

## The whole first pull

`BenchmarkAdoption` counts all bytes. With 5,400 of 180,000 files replaced by 108 MB of random bytes, and an image that the registry never had,
1.75 MB are added to the content, so the limit of 1 MB is missed:

| Part | MB |
|---|--:|
| Outline | 0.67 |
| Manifest diff | 0.20 |
| Diff that describes the base, wasted if the registry has no old file | 0.19 |
| Requests and the recipe of the content | 0.05 |
| Credits and framing, which an ordinary update of that size has too | 0.6 |

With 5.4 MB of content it is 0.94 MB. Attempts to reduce it:

| Attempt | Result |
|---|---|
| Groups of 4, 6 or 16 mtimes instead of 8 | Random nanoseconds: 1.08, 1.09 and 1.33 MB instead of 1.13. Whole seconds: 1.01 and 0.96 MB for 4 and 6, instead of 0.93 |
| Asking for a sample of the old files before describing the base | Not built. That diff is sent only above 10 MB, and from 15 MB framing exceeds the limit anyway |
| One byte for each entry, and Reed-Solomon check symbols for each 16 | Not built. By calculation it saves 0.3 MB at 3%, and nothing at 10% |

The first version of the benchmark found equal costs for known and unknown images. A cached plan keeps stating that a base is unknown after
that base has been pushed. That affects only the target for which a site had already asked.
