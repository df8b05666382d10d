# Telling a first start from a missing disk

**Problem.** Three nodes restarted while their data directories were empty mount points. They formed a new cluster, acknowledged a push at
sequence 1, and lost it when the disks returned. The only evidence of an earlier start was inside the directories that were missing.

| Option | Result |
|---|---|
| Always require a bootstrap command | Safe, but every new deployment and every existing script needs one more step |
| A permit that expires some time after `init` | It depends on clocks, and misses the most likely case: a wrong fstab entry at the first reboot |
| A marker beside the configuration | The packaged unit cannot write there. A cluster of release 3 has no marker until it has run this release with its disks, so one reboot for the upgrade defeats it |
| Delete a permit after its use | The same unit cannot, and each key rotation copies the permit back |
| Tell a deleted directory from a missing mount by the filesystem's ID | It would let an operator start over without a command. But a renamed directory, or a bind mount from the same filesystem, looks deleted |
| **A permit from `init`, and a marker of its use outside the data directory** | Chosen. A missing permit, a marker, and the lack of any writable directory all refuse |

**Design.** The first generation of a history already needed a report from every node, and refused if one had an unreadable log. A node without
an unused permit reports its empty disk in that way. So the recovery rule and its models did not change, one node's marker protects the cluster, and
nodes of release 3 obey it during an upgrade.

The marker is named after the permit. The directory from `init --keys-from` therefore works on a machine that has served before, and the old
directory stays used. A node writes the marker after its cluster has formed and before it serves. An earlier write would need the operator after
a crash during the first start, and a later one could follow an acknowledged push.

The unit keeps the marker in `/etc/wisp/markers`, which is on the configuration's filesystem. A second state directory alone would be missing
together with a separate `/var`. Making `/etc/wisp/node` writable would let a node replace its own credentials.

**Two gaps.** An independent tester (a model) lost a push in both.

- The first version wrote only the first writable marker, by default beside the permit. One `rsync --delete` restored the permit and deleted the marker. A node now writes both
  default directories, repeats that at each start, and also looks where the packaged unit writes.
- `init --keys-from` writes new permits, but also serves a change of addresses, which is when disks are most likely to be unmounted. Refusing those permits on a machine with any marker of
  the cluster would add a step to every restore, and miss new machines. So the empty cluster forms, and stores that it awaits a restore. It accepts no version until then, or until `start-empty`.

A second check (a model) lost a push in both cases again, by removing the permit's final newline, as templating tools do. The marker was named after the file's hash, and a restore-only
permit was one with a further line. Only the permit's kind and ID count now, and a truncated file has no permit. That check also found `cluster status` silent about the awaited restore.
The empty cluster still acknowledges new tokens, because a restore may need a new admin token. They are invalid once the disks return.

**Changed nodes.** `start-empty` takes the nodes from the configuration, which `cluster add` and `remove` do not update on the others. It formed a cluster without an added node.
It now refuses if any answering node has another list, and prints the nodes that it started. Merging the lists would revive removed nodes, which only the lost metadata could tell.
It cannot know of an added node that is stopped. That node keeps its data, which is of another history.

**Cost.** Emptying all data directories now needs `wisp registry start-empty`, as does a directory from release 3's `init` that has never been started.

**What remained in release 4** ([since fixed, by honoring only the original of a permit](bugs/missing-marker-renews-permit.md)). If every node loses its marker and its data, and gets a new copy of its directory from `init`, nothing that the nodes can read
differs from a new deployment. Examples are containers whose marker is in their own layer while the volume's host mount is missing, and the packaged unit with a read-only `/etc`
and an empty, writable `/var/lib`. In the latter, the node could write only below `/var/lib`, so every file that it reads equals that of its first start. Any rule that refuses this start
refuses the first one too, and would add a step to every new deployment with a read-only `/etc`. `StateDirectory` makes the unit depend on a configured mount of `/var`, so a failed mount does not cause it.

## The reproductions of earlier fixes

No earlier script runs `backup confirm` or `start-empty`. An independent tester (a model) found each copy as strict as its original, and ran all but `long-restore-delays-registration`.

| Scripts | Change in the copy |
|---|---|
| `long-restore-delays-registration`, `restore-locks-out-replacement-robot`, `restore-readmits-revoked-token`, `restore-with-slow-clock-lowers-sequence`, `returned-robot-marks-fleet-behind`, `rotation-voids-held-revocations` | `backup confirm` after the restore, because a robot waits for a tag |
| `restore-lowers-sequence` | The same. The original passes too, after a timeout of 45 s for a value that it only logs |
| `empty-snapshot-hides-revocations` | `start-empty` after it deletes all data directories |
| `unfinished-restore-accepts-tokens` | Status 403, which means authenticated but held, counts as accepted |

`rebuilt-index-drops-newest-snapshot` needs no copy. In it, `empty-snapshot-hides-revocations`, `restore-readmits-revoked-token` and `rotation-voids-held-revocations`, the revoked push token is also
suspended, so its refusal proves no revocation. All four also pass with `token confirm --all` after the restore.
