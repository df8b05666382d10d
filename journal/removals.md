# Removing external etcd, runtime pulls and support for releases 1 and 2

Over 100 source files and 11 of 46 known issues mentioned releases 1 and 2. Several of those issues could not be fixed, because the faulty code was in the old
programs. External etcd had nine bugs in 587 lines, and none of the disk-fault checks. `--oci-allow-runtimes` switched off the atomic-image promise.
All three are removed. Release 3 runs beside this release, and the stored data of every release still opens.

## Recognizing an old program

Releases 1 to 3 state no release in their requests, and a build from Git reports the version `development`. So each refusal uses something that release 3 always
sends and the earlier ones never do.

| Program | Evidence | Result |
|---|---|---|
| Node | Its report lacks `HasLineage`, its query a caller, its fence a lineage | It counts as unreachable in both directions, which the recovery rules already tolerate |
| Node that serves beside one of release 3 | Its status has no format version | The current node waits. Otherwise it records format 3, and the old node refuses to start by itself |
| Agent of release 1 | Its session states no version | No session |
| Agent or command | One of 13 writes lacks the request ID header | No enrollment, renewal or such write |
| Launcher of release 2 | It holds no lock on `binaries/` | The new agent stores the reason as its trial's failure, and exits before it opens the store |

| Option | Verdict |
|---|---|
| Stop a current node whenever an old one answers | Rejected. One machine with an old package would keep every other node from restarting |
| Refuse metadata whose nodes are recorded below format 3 | Rejected. A cluster that is stopped and upgraded together has exactly those records |
| Refuse every session of an enrolled agent of release 2 | Not possible from the request, which equals that of release 3. Forcing each robot to renew first would interrupt all sites of release 3. The session is also the only route that delivers an agent's binary |
| Raise the store's format, so that commands of release 2 refuse a robot's directory | Rejected. Release 3 has the same format, and is the installed binary after a self-update. Refusing the launcher keeps this release out of such a directory instead |

## What went wrong

- A refused node was not harmless at first. It added checksums to `node-identity` and the recovery state as it started, and release 1 could then not return to its
  cluster. The test with the real binary showed it. Both files are now rewritten once the node has joined.
- A condition in `canResumeRecordedPlan` was commented as serving nodes of release 2. Without it, simulated schedule 99041352 left the uplink idle for 20 s with current
  nodes. It stays, with another comment.
- The guard of `--oci-listen` was a deny list of five `User-Agent` prefixes, so BuildKit, Apptainer or any new runtime passed. It is now an allow list of copy tools.

## The upgrade test

`TestUpgradeDuringAStagedRolloutLosesNothing` replaces three nodes, the command and three agents in turn, under pushes and reads. No command lists withdrawals, so a robot
that was off since before a rollback fails the next version at the end, and must not return to the withdrawn one. In a run without the rollback it did return to that version.

## What stays

- `HasLineage`, `AddedPlans`, `EventSequence`, `FailedReleaseSequence` and `PeerFloor` are still written, because release 3 takes their absence for release 2.
- `releaseFormerPin` keeps the files of a container that release 1 started. Deleting its 10 lines would stop such a container at the agent's upgrade.
- The [reports of unproven key changes](bugs/unproven-keys-are-forgotten.md) cover enrolled agents of release 2, and any robot whose connection fails between its report and its proof.
- An abandoned `force-quorum` of release 1 or 2 no longer affects current nodes while its own nodes run that release. If two or more of them formed its quorum and are
  then upgraded, both epochs can have acknowledged writes, and no rule keeps both. The upgrade steps say to empty those directories.
- Nodes that release 1 or 2 added and that never started cannot be told from stopped ones. The upgrade steps require a healthy cluster.
- `keys rotate`, `keys retire`, `cluster add` and `init --keys-from` of releases 1 and 2 fail on a current cluster directory with `cannot unmarshal array`, and change nothing.
  The message is unclear, but those programs have no version check for `secrets.v1` that could print a better one.
- A node of release 2 rewrote `gate-state.v1` before it refused current metadata, and so dropped the revoked key numbers. A node now writes format 4 into `node-identity` once
  the metadata has that format, which earlier releases check first. Until then release 3 must open the directory, and it checks that file exactly as release 2 does, so the rewrite remains possible.

## The reproductions of earlier fixes

`external-etcd-drain-returns-early` is retired with its feature. `oci-endpoint-pull-loses-files` runs unchanged, and passes by the refusal.

| Script | Earlier binary | Change |
|---|---|---|
| `release1-restores-converted-snapshot`, `upgrade-backup-cannot-be-restored`, `upgrade-collects-pinned-blobs`, `upgrade-retention-deletes-newest` | Release 3 | None |
| `upgrade-old-container-erases-new-ones` | Release 1 or 3 | None. Its control lists `instances`, which is no longer created, so a copy lists `instances.v2` |
| `upgrade-erases-robot-states` | Release 3 | The set-up waits for each robot's reported image. It searched the whole status, in which release 3 also names the target version, and so stopped the robots too early |
| `upgrade-revives-abandoned-restore`, `upgrade-revokes-moved-robot` | Release 1, whose data they need | The nodes are stopped and upgraded together |
| `ended-container-keeps-disk-full` | None | It counted leftover files through the symlinks in `instances`, so it would now always count none. A copy counts them in `instances.v2` |

An independent tester (a model) found no check of an adapted script weaker. [Other copies](first-start.md#the-reproductions-of-earlier-fixes) add the new steps of a restore.
