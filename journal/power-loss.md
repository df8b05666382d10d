# Power losses during releases and self-updates

The tests of releases and self-updates killed processes at most, which keeps the page cache. `internal/lab/powerloss`, written
independently of those features, drops the unsynced writes of each robot's ext4 filesystem. It reads the disk before the agent restarts.

```sh
go test -v -timeout 30m ./internal/lab/powerloss -cuts 200 -robots 12 -seed 3 -hook-timeout 20s
```

## Design

- Some phases last milliseconds and a trial lasts 10 s, so uniformly random times would miss most. The seed selects a phase and a
  log-uniform delay of 0.1 to 500 ms. A cut counts for the phase that the disk has kept, and `-cuts` omits the first and last row below.
- The test polls the state file itself, because the store's readers sync it and would hide a missing sync.
- The container ends after the filesystem has stopped, because unmounting an overlay can sync its upper filesystem.
- An update has at most two cuts, so a correct version must pass. Three interruptions are a failure by design.

## Results

No run found a mixed release, a robot without the expected agent, or a container that a self-update had ended.
Seed 3 ran at 6a4e16d, and seed 2 with a draft of the test a few commits earlier.

| Phase on disk | Release, seed 2 | Seed 3 | Self-update, seed 2 | Seed 3 |
|---|---|---|---|---|
| Download | 32 | 38 | 9 | 17 |
| Hook | 45 | 35 | | |
| Health check | 18 | 20 | | |
| Binary copy | | | 25 | 34 |
| Restart | | | 17 | 25 |
| Trial | | | 26 | 30 |
| Trial result | | | 17 | 16 |
| Rollback | 46 | 33 | 12 | 13 |
| Finished | 51 | 37 | 29 | 31 |

Each run had 206 cuts inside activations and binary switches. One container ran throughout 23 and 21 uninterrupted self-updates.

Those robots were alone at their sites (`-site-size 1`). The default run now has a site of three and one lone robot, so that cuts also hit a leader and its followers.
On the product of 0cbde00, `-cuts 100 -robots 6 -seed 81000000 -hook-timeout 20s` passed with two sites of three: 167 cuts, 103 of them inside activations and binary switches.

## What the default run detects

| Removed from the agent | Result |
|---|---|
| `fdatasync` of the state file | Fails: the hook ran before its release was durable |
| The durable write of a new binary | Fails: the selected binary is empty |
| `fsync` of new objects | Passes, against my guess: a root agent's `syncfs` for the image's layers precedes the state write |
| That `fsync` and that `syncfs` | Fails: the release is incomplete |

Not covered: agents without root, the members' tags in Docker and containerd, torn sectors, and systemd
itself, whose restart rule the testbed imitates. Correct binaries are adopted, so no cut hits their download.

## What the virtual robot did not cover

Its builds changed over a quarter of the entries and most bytes, so each of the first 84 cuts interrupted a new base, for stubs and for Docker alike. The image now
has 1,800 files and optionally a large constant one. Emulated timers made the guest slow: `tsc=reliable` gave 61 s for a first image, and `highres=off` with it 45 s.

The first run on f2fs could not enroll: reading back the identity with `O_DIRECT` returned other bytes. f2fs keeps small files in their inodes, and on 5.10 a direct read
of those is wrong. A scrub reads objects in the same way. Files below 4 KiB on f2fs are now evicted from the cache and read normally.
