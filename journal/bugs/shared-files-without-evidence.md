# Three cases in which the leader cannot know that the site has some bytes

**Found by** developers (models), by reading the site engine and by [damage runs](../damaged-bases.md).

**Open.** No fix was built for these, for the following reasons.

| Bytes that cross twice | Cause | Why they remain | Test |
|---|---|---|---|
| A file that only an unreachable robot has, in another repository | The lease records manifests and one series for each, not files | The registry could compare a plan with the recorded manifests. Every update would then wait up to the holder timeout for any absent robot with a common library | `TestKnownIssueFileOfAnotherRepositoryOnAbsentRobotCrossesAgain` |
| The other deltas of a bundle whose base of over 480 KiB is corrupt on every robot | The deltas of a section share the state of an arithmetic coder, and a recipe has no digest for each file | Nothing after the corrupt base can be decoded or verified. A [smaller base](../damaged-bases.md#small-lost-bases) is read by its digest. A larger one needs the window, and so a plan for an image that may be deleted | `TestKnownIssueLostLargeBaseRepeatsTheOtherDeltasOfItsBundle` |
| Up to 64 KiB of two concurrent updates | A small plan arrives whole with its tag or its request | A comparison before that adds round trips to every small update | `TestKnownIssueConcurrentUpdatesRepeatASmallSharedFile` |
