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

**Cost.** Emptying all data directories now needs `wisp registry start-empty`, as does a directory from release 3's `init` that has never been started.

**What remains.** If every node loses its marker and its data, and gets a new copy of its directory from `init`, nothing that the nodes can read
differs from a new deployment. An example is containers with a read-only configuration, no persistent marker directory and no data volume.
