# An engine's copy was not compared for hardlinks, nor unpacked with other storage drivers

**Found by** a model's review of the manual's limits.

**How it showed.** With vfs, a flipped bit in the top layer's copy of a base file passed `wisp verify`. So did two links that no longer shared an inode.

**Cause.** Without layer directories, only the image's export was hashed. That reads each file from the layer that added it or, in the containerd store, from an archive. Containers get the top snapshot.

**Fix.** With those drivers, the agent also exports a container that it never starts, and compares its content with the manifest. Refusing the drivers would have stopped the updates of robots that use them.
With overlay drivers, a hardlink is an attribute like the mode.

**Cost.** With those drivers, a second read, a temporary container `wisp-verification`, and for vfs twice the image's size free. Their attributes, and the snapshots of earlier imports whose manifest is gone, are still not compared.
Of those drivers, only vfs was tested.

**Test.** `TestSnapshotOfAnotherStorageDriverIsVerified`, `TestCheckBeforeAStartRepairsTagsModesAndHardlinks`.
