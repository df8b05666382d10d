# The start of a large delta bundle crosses twice

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A build dropped two large files of the one being downloaded, and 3.4 MB of the 6 MB file that it kept crossed again. Another tester saw 10 MB repeat when 100 replaced files were rolled back and later edited, probably for the same reason.

**Cause.** Files with any base, even a useless one, share bundles of up to 16 MiB. Robots decode only whole bundles of a stopped plan, and the rest of that bundle cost more than the file.

**Open.** Dropping tiny bases would not help a replaced file of equal size. A fix must bound a bundle by its encoded size, which planning does not know, or decode part of one. Neither was tried.

**Test.** `TestKnownIssueLaterBuildRepeatsTheStartOfALargeDeltaBundle`.
