# One fault repeated more than a window

**Found by** the site simulation.

**Symptom.** In seed 73020999, one fault stopped four of five robots, and 33 segments crossed twice; the limit is 32.

**Cause.** The successor took any recorded plan as proof that its predecessor had limited unrecorded plans to 64 KiB. The predecessor did so only while it was downloading that plan.

**Fix.** Both sides use one condition: a record that is not suspended. The simulation also allows no repetition for a fault that interrupts nothing.

**Cost.** In that case the successor waits for a holder instead of downloading a small gap.

**Test.** `TestSimulatedGapAndUnrecordedPlanTogetherCostOneWindow`, which keeps the schedule by its events.
