# Several stopped plans repeated part of a file

**Found by** the simulation of plain use, in 11 of 15,000 workloads.

**Symptom.** After several pauses or rollbacks of builds that share a large file, part of that file crossed the uplink twice.

**Causes and fixes.**

- Plans share the storage of identical bundles, so a plan that never ran seemed to have started a file, and the site finished the file there instead of in the plan that had most of it. The leader ignores an unrecorded plan whose bundles all belong to a plan that has more.
- Of two stopped plans, it took the one that lacked less by an estimate from the described bundles, which are the smallest. It compares the received bytes of their unfinished files, which are exact. If the better plan changes during the comparison, it compares again instead of taking the worse.
- A file did not count as started if its only received bundle also had complete files.
- A plan's use was judged by the size of its shared bundles, although a small delta can yield the base of a large file.
- One workload failed because its simulated registry kept no log of sent segments, which a real node does. The simulation keeps one.

Letting a download return to its own replaced plan, instead of the first fix, still left 6 failures in fewer than 12,000 workloads, and was dropped.

**Cost.** One more plan request if a cancelled delta yields a base.

**Test.** `TestSimulatedStoppedPlansRepeatNoPartOfAFile`.

**Two later fixes** reduced the failures of 20,000 workloads only from 9 to 8, three of them new (measured together with other changes of the engine):

- A record expires while its holders are switched off, and the leader compared only recorded plans and its own. A robot that returned with a rolled-back download contributed nothing: 412 segments crossed twice in `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`. The leader now compares its peers' plans too, and copies one that has an equal or similar file before it chooses. Choosing without that copy finished files in plans that had never run, and raised the failures to 17.
- A new plan left a file to a stopped plan only by the bytes requested so far, although the site had already decided to finish that file. Those parts count as requested.

A [fix for resumed plans](resumed-plan-drops-started-file.md) reduced the failures of the 40,000 workloads from seed 20000 from 14 to 9, none of them new.

**The remainder** was about 1 workload in 4,000, and 2.2 to 5.2 MB on real processes when four builds in two repositories had edited copies of a cancelled build's files.
It ended with the comparison of plans, which [inputs](../plan-inputs.md) replaced. `TestFourBuildsInTwoRepositoriesSendTheEditedFilesOfACancelledOneOnce` has that case.
