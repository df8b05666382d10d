# The start of a large delta bundle crossed twice

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A build dropped two large files of the one being downloaded, and 3.4 MB of the 6 MB file that it kept crossed again. Now none does.

**Cause.** Files with any base, even a useless one, shared bundles of up to 16 MiB. A site finishes a file of a stopped plan with the rest of its bundle, which cost more than the file.

**Fix.** The planner estimates from its sketches how much of a file the base lacks. From 1 MiB, or 4 MiB if a sample is compressible, the file gets its own bundles.
Dropping tiny bases would not have helped a replaced file of equal size.

**Cost.** Up to one more bundle, with its descriptor, for each MiB of such files. They share no compression state with their neighbors.

**Regression** (first-pull-repeats-similar-files). A further change ended a bundle after each incompressible new file of 1 MiB, so similar files no longer shared a compression window.
An independent tester (a model) showed that a first pull of 30 such files cost 33 MB instead of 6.6. 6949f25 undid it, and `TestSimilarFilesOfAFirstPullShareBundles` fails before that commit.

**The remainder.** A new file or a smaller delta that was arriving at the cancellation could still repeat its start. The registry now [decodes the bundle](../plan-inputs.md) to find what each segment yields.

**Test.** `TestLaterBuildFinishesAStartedFileWithAUselessBase`, `TestOnlyExpensiveDeltasGetTheirOwnBundles`. `TestCancelledBuildsCostNoMoreThanTheLastOneAlone` has the remainder.
