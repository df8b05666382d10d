# A cancelled build kept the next one from fitting

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** After a rollback, robots kept 76 MiB of segments and 67 MiB of decoded files. The next build lacked 102 MiB, and never started.

**Cause.** The eviction of plans and the collection of unreferenced files each deleted only if their own share ended the shortage.

**Fix.** The shortage that a collection leaves excludes the unreferenced files that it could remove. The plans go first, and the next attempt collects the files.

**Cost.** None. A leader whose own download protects those files still yields first, which repeats up to one window, as any failure of a leader may. `TestKnownIssueLeaderWithAFullDiskRepeatsAWindow` simulates a full disk.

**Test.** `TestBuildGetsTheSpaceOfTheSegmentsAndTheFilesOfACancelledOne`.
Its first version had periodic files of 2 MiB, whose temporary files exceeded their estimate even without a cancelled build. It uses small files of the same total size.
