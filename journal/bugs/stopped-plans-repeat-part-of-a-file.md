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

**What remains.** About one in 5,000 workloads still fails. In some, only an absent robot has the image, of another platform, that would name a delta base. In the others, a review or
comparison limits a plan while a third depends on it, a robot returns with a stopped plan that the leader did not know, or the small files of another platform's cancelled build are no bases.
`TestKnownIssueOverlappingPlansRepeatPartOfAFile` has the seeds of the latter.
