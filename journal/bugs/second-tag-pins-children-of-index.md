# A second tag pinned the children of an index

**How it showed.** A client that pushes each index under two names repeats its children. Retention deleted the index, and kept the children for 24 hours.

**Cause.** Only a new index released pins, because a client that merely adds a tag must not release those of another push.

**Fix.** A pin on a manifest that an index of the repository already lists has a holder of its own, which a repeated index releases. Not pinning such a manifest at all would have let a collection
remove the unchanged platform of a push whose previous index had just expired.

**Test.** `TestSecondTagOfAnIndexReleasesItsRepeatedChildren`.
