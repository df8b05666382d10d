# An offline robot missed a retry

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A version failed on a robot. While the robot was off, the tag was rolled back and set to that version again.
The robot stayed rolled back. Conversely, a push of the tag's unchanged version made a pinned robot retry its failed pin.

**Cause.** A tag had one retry sequence and one rollback sequence for all sites. The former covered only a repeated version;
otherwise a robot had to see another version in between.

**Fix.** The tag's record keeps for each site its latest change of version, withdrawal, and release of the tag's version and of
its override. One retry number is not enough, because a pause switches between the two versions without releasing either. A robot
ends a rejection if the release is later than the sequence at which it last had that version. Sites with equal numbers share an
entry, and the history has none.

**Cost.** A new field, which lists a rollout's sites once more, and up to 10 bytes in a signed record. After a change by a node of
release 2, the tag-wide numbers apply to all sites.

**Test.** `TestOnlyAReleaseToItsSiteMakesARobotRetry`, `TestRejectionOutlastsAnotherVersionUntilARelease` and
`TestSiteSequencesOfAnEarlierEventAreIgnored`.
