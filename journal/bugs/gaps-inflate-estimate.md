# A successor gave up a cancelled plan that it should have reused

**Found by** the site simulation, with seed 101004783.

**Symptom.** 55 segments crossed twice after one fault.

**Cause.** The successor lacked the descriptor of a bundle of which a peer had scattered segments. `estimateBytes` counted the mean size of a bundle for each gap, so finishing the files seemed to cost twice as much as sending them again.

**Fix.** A range of an undescribed bundle counts only its own segments, within that mean size.

**Cost.** None.

**Test.** `TestSimulatedSchedulesThatHaveFailed`.
