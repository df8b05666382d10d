# A push was acknowledged on corrupt replicas

**Found by.** An independent tester (a model), in the part "known".

**How it showed.** A push reused a file with a flipped bit on two nodes. After the third lost its disk, the version could not be pulled.

**Cause.** `Confirm` counted replicas by existence and size. So did a collection before it dropped the other copy of a duplicate.

**Fix.** Each holder reads every selected pack from its disk, bypassing the page cache, and the commit waits for two intact replicas of
each. This covers `wisp push`, OCI pushes, layer conversion, restores and repacking. Plans and bundles can be computed again, and skip it.
Whole packs are read, because their checksum needs no decompression. A node of an earlier release lacks the route, so the confirming node
reads and checks that replica over the network, through the holder's page cache. With all replicas corrupt, the first version of the fix
uploaded the file again but left the old pack unavailable, so repair also takes chunks from other packs.

**Cost.** Each holder reads at least the image's stored size for each push, and more if its packs also hold other files. A push of one changed
file in a 1 GB image of 15,000 files took 2.8 to 3.3 s instead of 1.2 to 2.2 s (5 runs each; three nodes on one disk of a heavily loaded machine).
With two nodes of release 2 it took 4.8 to 6.1 s. [12 GB](../earlier-measurements.md#the-cost-of-verified-pushes-and-starts-in-release-3) took about 5 s more on an idle machine. Extrapolated, not measured: 50 s during the upgrade, or 60 s on disks
that read 200 MB/s. See also [node-failure-repeats-push-verification](node-failure-repeats-push-verification.md).

**Test.** `TestConfirmedObjectSurvivesLossOfItsOnlyIntactReplica`, `TestObjectWithOnlyCorruptReplicasIsNotConfirmed`,
`TestRepackDoesNotRelyOnCorruptReplicasOfADuplicate`.
