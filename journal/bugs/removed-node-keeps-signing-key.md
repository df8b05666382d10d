# A removed node keeps the key that signs tags

**Found by.** It was a known issue.

**How it showed.** The keys that robots trust accept a record that was signed with a removed node's directory.

**Cause.** All nodes have the same signing key and robot CA.

**Fix.** [Each node has its own key](../node-keys.md), which its removal revokes. An earlier analysis had rejected that as another trust format; announcing spare keys needs none.
A cluster of release 3 keeps its shared key until its first rotation.

**Cost.** See that entry.

**Test.** `TestRemovedNodeCannotSignTags`, `TestRemovalRevokesEveryKeyThatTheMachineHasHad`, `TestRemovedNodeCannotCreateARobot`.
