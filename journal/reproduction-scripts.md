# The reproduction scripts after this release's changes

The reproduction scripts each show one reported bug on the real programs. They had not run as a whole since packs, the tag log and the hold after a restore.

## Result

At aab9433a, 289 of 293 runs pass: 255 scripts and 38 variants, 28 at a time, in 11 minutes, at load averages of 58 to 140 on 32 cores.
The script of the external etcd is retired with its feature, and three that only measure were left out.

| Finding | Outcome |
|---|---|
| `collections-starve-backup` failed | A regression of the backups of packs, [fixed](bugs/collections-starve-backup.md#again-with-packs) |
| `third-node-cannot-replace-pair-member` and `snapshotter-copies-image-for-user-namespace` fail, each in two variants | Limits of three voters and of the kernel, in the [known issues](../docs/known-issues.md) |
| `member-name-collision` got no output from 1 of 150 starts | Not Wisp: `ctr run` of containerd 1.6 loses output under load. With the comparison inside the container, 3 of 1,400 starts printed nothing, and all exited 0 |
| `lease-livelock-slow-upstream` had failed in 1 of 6 runs of release 3 | [Fixed](bugs/early-startup-exit-slows-download.md). It passed 12 of 12 runs, in 133 to 195 s against a limit of 320 |

## Scripts that passed without testing anything

| Script | Why | Copy |
|---|---|---|
| `metadata-bit-flip-is-signed` | Its byte pattern no longer matches a tag's record, so it flipped no bit | Finds the same field, and requires a match |
| `backup-after-failed-sync` | It read the snapshots from the index file, which no longer lists them, so it verified none | Uses `backup list`. The disk also fails the writes of packs |
| `ended-container-keeps-disk-full` | It counted files in a directory that is no longer used | Counts them in both, and requires a full disk |

All three copies pass, and fail on release 1 or 2. The other passing scripts were checked by their output and by a search for their uses of files, log lines and routes. No fix was reverted for them.

## Other adapted copies

28 scripts run as copies. No limit of time or bytes changed. The copies of [restores](first-start.md#the-reproductions-of-earlier-fixes), of [upgrades](removals.md#the-reproductions-of-earlier-fixes) and of
[the revoked leader](bugs/revoked-leader-stalls-site.md) were written again as described there. Those that test a revocation after a restore now always run `token confirm --all`. These are new:

| Scripts | Change |
|---|---|
| `damaged-backup-restores-nothing`, `damaged-blob-stops-collections`, `damaged-recipe-stops-backups`, `rebuilt-index-drops-newest-snapshot` | They damage the same object in its pack, or remove that pack. A variant keeps the original fault, in a backup of nodes of release 3 |
| `delayed-request-reverts-settings` | `robot remove --force`, because the robot runs |
| `large-database-prevents-pair` | Its loop may create more versions: 9,802 for 162 MB |
| `containerd2-ignores-documented-cri-setting`, `cri-cannot-pull-ordinary-image` | They read the settings from the manual. With the former settings, both still fail |
| `docker-boots-before-snapshotter` | It runs the script of the package's drop-in before dockerd. Without that, the container stays stopped, and the robot reports it |
| `member-name-collision` | It compares the file inside the container, and uses the exit code |
| `unreachable-leader-keeps-lease` | **A changed expectation** in its variant with a modem: a robot outside the LAN [waits and says why](bugs/split-site-repeats-update.md). A new variant has the former check, with `--isolated` |

17 copies fail on release 1 or 2 with the reported result, `rotation-voids-held-revocations` in only 1 of 2 runs. Nine others show their trigger in the run itself, or by their original.
The review below ran the last two.

The newer runtimes were containerd 2.1.9, Docker 28.5.2, runc 1.4.1 and kubelet 1.34.3. The reports had used containerd 2.4.4 and Docker 29, which were not available.

## Review of the copies

A model that had written none of them compared all 28 with their originals. It ran three, and relied on the runs above for the others' triggers.

| Copies | Verdict | Evidence |
|---|---|---|
| `rebuilt-index-drops-newest-snapshot` | **Weaker; repaired** | It ignored a failure of `token confirm --all`, after which a suspended token would have passed as revoked. Both confirmations must now succeed, and both variants pass. Only the variant with objects logs a rebuilt index |
| `upgrade-erases-robot-states` | As strict | It fails from release 1 to 2 with the reported result. With release 3 it checks the same promise, but not that field |
| `unreachable-leader-keeps-lease` | As strict; the variant with a modem is a changed expectation | On release 1, one of five robots becomes ready. The variant's check of the reason is never empty, because exactly one robot is not ready |
| `docker-boots-before-snapshotter` | Accepted | It runs the drop-in's script, not the drop-in under systemd, and with Docker 28. The variant without it shows the fault |
| The three with damaged backups, the three that had tested nothing, and `unfinished-restore-accepts-tokens` | Stricter | Each of the first six requires that its fault was met. The last counts status 403 as acceptance |
| The other 17 | As strict | Their limits and final conditions are the same, or an equivalent exit code. `rotation-voids-held-revocations` remains a weak detector, at 1 of 2 runs |

## The reported bugs without a script

Each was compared with the known issues, the changelog, the journal and the commits that replaced its expected-failure test. Each is fixed or is a known issue. That was judged by reading.

## Copies for the limits of storage and connections

A model that had written none of these four compared them with their originals, and ran each on release 4 and on the fixed code.

| Script | Change | Verdict | Evidence |
|---|---|---|---|
| `large-pack-blocks-gc-on-full-disk` | The original requires a pack above 100 MiB, which collections no longer write on small disks, so its set-up fails | **Weaker; repaired** | The first copy passed on release 4: it also kept the files of smaller packs. The copy now omits only the minimum size. Release 4 fails with the reported message and a pack of 244 files; the fixed code passes with one of 36. A large pack that exists already remains a known issue |
| `nearly-full-node-blocks-repair` | For the same reason, it creates the pack on larger filesystems, and then shrinks them | As strict | It still requires the large pack and the 80 MiB. On release 4 the drain times out and the node receives 2,556 MiB; the fixed code takes 4 s and sends it nothing |
| `vanished-http1-clients-keep-connections` | It waits until the connections have ended | Stricter, after a repair | The original now passes within 5 s with all 222 connections open, and the first copy would have too, after its timeout. It now requires that none remains, which takes 129 s. Release 4 has 222 after 459 s, and refuses new clients |
| The collection with a distant Raft leader | It has no original | Only a measurement | It asserts nothing. 80 packs take 45 s on release 4, and 19 s now |
