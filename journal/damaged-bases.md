# Updates from damaged images

## Problem

A robot lists an image as complete until it reads or looks up a damaged file. Plans trusted that list. The tests in
`internal/agent/damage_test.go`, on the earlier code and on the current one (1 MiB lost, uplink bytes at a proxy):

| Case | Before | After |
|---|---|---|
| A robot that is not updating has lost a file that the update reuses | No result in 90 s | 1.06 MB |
| The same, for a delta base | No result in 90 s | 1.06 MB |
| The same, and the tag moves to that very image | No result in 90 s | 1.06 MB |
| All robots have lost a delta base, and the update adds 3 MiB | 6.35 MB | 4.23 MB |
| The only robot has lost a manifest page, and the update adds 1 MiB | 3.17 MB | 1.06 MB |

Corruption in place did not stall: the holder detects it while it serves the file. Only a missing file went unnoticed.

## Options

- **Every holder withdraws its damaged image.** The first fix did so for the updating robot alone. It ends the stall, but
  one lost file removes all bases of that image, and the plan that was already downloaded is discarded.
- **Read lost files from the registry by digest and keep the plan.** Not built. It repeats no bundle, but a large file would
  bypass the download window, replication and resumption. It is used only for manifest pages, which are small.
- **Search the site (chosen).** Robots decode every bundle whose bases are intact. For the next plan, the leader searches the
  site for the files of the target and of the bases, and the request lists what is lost. Damaged images remain bases. A robot
  that cannot obtain a file of a listed image names it, and the holders check it. An update without damage that needs one plan
  does none of this; one that needs two plans now also loads and searches up to 8 base manifests on the leader.

## Results

Real processes, one run of each of 95 cases: a 24 MB image of random bytes whose update costs 1.74 MB and has deltas, a file
joined from three bases, and files whose base is a new file. One 1 MB file or one page was overwritten in place or truncated
(both with the mtime restored), or deleted. Every case ended with a correct export.

| Damaged | On the leader or a follower of 3 | On the only robot, on all 3, or on the only holder, which is not updating |
|---|---|---|
| A reused file | 1.74 MB | 2.75 MB |
| A delta base | 1.74 MB | 2.75 to 3.09 MB |
| One manifest page | 1.74 MB | 1.77 MB |
| All manifest pages | | 1.77 to 1.78 MB |
| Every object | | 26.1 to 27.1 MB |

The 0.33 MB beyond a lost base is the other deltas of its bundle, which share compression state with it. A reused file that was
overwritten in place on the updating robot is detected by the first export, which fails until the agent has repaired it.

That remainder needs no change of a format. A robot could first request the damaged base image like any other, which repairs it through the window, and then decode the stored plan
again. It was not built: it needs a rule for a base whose version is deleted, and for an image that has lost much more than the base.

## Small lost bases

The objection to reading a file by its digest applies only to large files. Before it requests another plan, the leader now reads the lost bases of a complete plan through the route for
manifest pages, decodes that plan, and lets the robots copy its files. It does so if the bases have at most 480 KiB, half a window, and are smaller than both the blocked deltas' content and their bundles.
A base arrives uncompressed, so without that condition a compressible file could cost more than its replacement.

An update that adds 300,000 bytes behind the delta of a lost base, in bytes beyond those and one copy of the base:

| Lost base | Before | After |
|---|--:|--:|
| 100,000 bytes | 318,944 | 11,225 |
| 600,000 bytes | Not measured | 322,553 |

A limited token could read only pages that way. It can now also read the files of its own manifests, which any plan gives it too. A node of release 3 refuses it, and the site then requests a new plan as before.
Larger bases stay a known issue: a failure of the leader would repeat them whole, beyond the 1 MiB that it may cost.

The first version limited only the bytes. 1,000 lost bases of 250 bytes then took 1,000 round trips, which are 10 minutes at 600 ms, and 257 kB for the requests. Above 64 bases, the site now requests
a new plan. In that example it repeats 356 kB, so it pays 99 kB for the time.
