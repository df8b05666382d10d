# A robot restarted its download after its shift

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** 10.2 MB crossed again after another tag's update of 50 KB.

**Cause.** A resumed plan was replaced whenever the site had finished another download of its repository.

**Fix.** A started plan is reviewed instead: see [archive-load-restarts-download](archive-load-restarts-download.md).

**Cost.** None beyond that fix.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`.
