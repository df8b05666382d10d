# Each leader yielded just after it had moved to TCP

**Found by** an independent test with throttled UDP.

**Symptom.** Three robots needed 123 s for 7 MB, and one robot 53 s. Each successor began on UDP again.

**Cause.** The verdict that the leader is slow came from UDP, and outlasted the change of transport.

**Fix.** That change discards the verdict and restarts the measurement. The same run took 31 s.

**Cost.** A leader with a slow radio yields up to 20 s later for each trial. A leader that takes over for another reason still makes its own trial.

**Test.** `TestSimulatedLeaderThatLeavesThrottledUDPKeepsTheLease`.
