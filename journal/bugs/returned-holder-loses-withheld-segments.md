# A successor repeated segments that were withheld

**Found by** the site simulation.

**Symptom.** In seed 94004102, 130 segments had crossed twice after four faults.

**Cause.** A robot with withheld segments had returned and become a holder, and left again before the others had copied them. A successor that reached another holder stopped waiting for all holders, including that one.

**Fix.** It still withholds the recorded segments for that robot.

**Cost.** It waits for that robot, up to the holder timeout.

**Test.** `TestSimulatedSchedulesThatHaveFailed`.
