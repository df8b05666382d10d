# Commands failed at once while all nodes restarted

**Found by** an independent tester (a model), by reading.

**Symptom.** A command failed immediately if every endpoint refused connections, as during the restart of a one-node registry, although the manual promises 20 s.

**Cause.** A client that had never connected gave up after two rounds of dials.

**Fix.** Commands retry for the whole timeout. The clients of a site's robots keep the short path, so that they start offline without delay; their engine dials again.

**Cost.** A wrong address is reported after 20 s.

**Test.** `TestCallRetriesRefusedDialsUntilItsTimeout`.
