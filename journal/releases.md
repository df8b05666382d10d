# Releases and self-update

## Releases

Three images that belonged together ended as old, new and old after one failed check.

| Design | Consequence |
|---|---|
| A version that lists member manifests | Plans, leases, holders, inventories, collection roots and activation all name one manifest, and each would need a list |
| A group of tags that a robot activates together | The tags move separately, so rollouts and pins need groups too |
| One manifest with a directory for each member | Chosen. Only its creation and the selection of a member are new code |

These were compared by analysis. With one manifest, atomicity is that of any image, shared files are one object, and a member's files find
their previous versions by path. A member is mounted as a bind mount of its directory, so all members share the release's stub layers.

## Retrying a failed version

Any higher sequence cannot mean "retry", because pins and rollout steps raise it for every site. The tag record has a `RetrySequence`,
which only setting the tag to its present version raises. A tag that leaves a version and returns also retries it.

## Self-update

| Design | Defect |
|---|---|
| Replace `/usr/bin/wisp`, and let systemd restart it | A binary that crashes at once cannot restore the old one; the root filesystem may be read-only |
| The installed binary counts an attempt and calls `execve` | A binary that hangs is never replaced, and without systemd nothing restarts one that exits |
| The installed binary stays as the parent | Chosen. It costs one idle process |

The launcher has its own small file, because it stays at the installed release while the store's format may change. The result of a trial
reaches the activation state machine as the result of a step, so fleet status and staged rollouts needed no change.
