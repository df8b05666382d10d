# `sudo wisp adopt` stopped the collections of an agent without root

**Found by** an independent tester (a model), testing robots.

**Symptom.** After that command, no collection succeeded, and the disk filled.

**Cause.** Root made its objects immutable, and a collection stopped at the first that it could not delete. Root's open batch was unreadable too.

**Fix.** Only the store's owner sets the flag, and batches belong to that owner. A collection continues after such an object, and names the `chattr` command that frees it.
A pull by root also gives that owner the files in `agent/` when it ends.

**Cost.** None.

**Test.** `TestRootLeavesTheStoreOfAnotherUserCollectable`, `TestPullOfRootLeavesTheAgentFilesToTheOwnerOfTheStore`.
