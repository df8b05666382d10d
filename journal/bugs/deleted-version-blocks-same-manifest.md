# A robot kept requesting a deleted version

**Found by** an independent tester (a model), part: rollouts.

**How it showed.** A tag moved to a version that added a platform, and the first version was deleted. A robot that had not downloaded it stalled with
"not found".

**Cause.** Both versions have the same manifest for the robot, and an equal manifest never cancelled an update.

**Fix.** A permanent stall cancels it, and the leader takes the new target as in
[deleted-source-blocks-promoted-tag](deleted-source-blocks-promoted-tag.md). A rollback to an equal manifest needs no cancellation otherwise: the
files and configuration are the same, and the later version follows without a download.

**Cost.** None.

**Tests.** `TestRefusedVersionIsReplacedByALaterOneWithTheSameManifest`.
