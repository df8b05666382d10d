# An old machine locks out a restarting node of its name

**Found by** an independent tester (a model), part: recovery fixes.

**How it showed.** Node c was removed and added at another address. During a restart of the new c, the old machine took its place. The new one then waited, or exited with an external etcd.

**Cause.** Both have valid certificates for the name, so the old machine counts as a node that has moved. [Another fix](removed-node-displaces-its-successor.md) then protects whichever runs.

**Fix.** [A node's record and certificate have a key number](../node-keys.md), and only the highest of a name is accepted. Before that, the old machine also became a voter and received later images.

**Test.** `TestOldMachineDoesNotLockOutARestartingNodeOfItsName`, `TestReplacedMachineLosesItsVoteWhileItRuns`.
