# The default campaign and CI omitted schedules that had found violations

**Found by** a review of the tests of release 2.

**Symptom.** `wisp-lab faults` never ran seven schedules, among them the two that found repeated downloads of overlapping releases. CI ran six.

**Cause.** Nothing tied the default list to the schedules, and those with time limits could not share a machine.

**Fix.** The default list has every schedule. A failover run waits until it is alone, and `overlapping-damage` takes two slots, for its documented 8 cores.
CI runs seven more schedules concurrently, before the others. It still omits `failover`, `slow-failover` and `overlapping-damage`, whose limits a busy machine
exceeds: at a load average of 300 on 32 cores, the peers in seed 2 of the last took 31.2 s instead of 20.3 s, of which four plans took 9 s. The limits are unchanged.

**Cost.** In CI, the longest of the seven runs: about 2 minutes at a load average of 150.

**Test.** `TestSchedulesNameKnownActions`, `TestPromisesHoldUnderSchedulesThatFoundViolations`.
