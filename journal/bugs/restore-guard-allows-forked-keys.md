# A node restart or a retirement forked the keys after a restore

**Found by.** An independent tester (a model), reviewing [an earlier fix](restore-forks-trust-chain.md).

**How it showed.** After a restore with outdated keys, `keys rotate` succeeded if the node had restarted since a robot proved newer ones. `keys retire` succeeded
before any robot had connected. In both cases the robot got no further release.

**Cause.** The robot's report, which ends the refusal after a restore, was stored, but its proof was only in one node's memory. Only `rotate` waited for a report.

**Fix.** The proof is stored in the metadata, and counts until the cluster's keys include or contradict it. Both commands wait for a report. A restart no longer clears
a proof, so `--accept-outdated-keys` now overrides it: an operator who has lost the newest keys could otherwise never rotate.

**Cost.** One record, which backups omit and release 2 ignores. After a restore or forced quorum, a retirement needs a robot or the flag.

**Tests.** `TestProofOfNewerKeysPersistsUntilTheOperatorOverridesIt`, `TestRotationIsRefusedOnceARobotProvesNewerKeys`, `TestRobotTrustChainCountsWhileItExtendsThePublishedChain`.

An independent review confirmed that nothing can detect a change that only unknown, absent robots have. Requiring `--accept-outdated-keys` after every restore was rejected: operators would then always pass it, which also overrides the refusals that have evidence.
