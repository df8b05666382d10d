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
