# One robot from a restored copy marked the fleet as behind

**Found by** an independent tester (a model), whose part was earlier testers' leads.

**Symptom.** After a test robot had visited a restored copy of the registry, robots of other tags were behind for good.

**Cause.** Its record raised the counter floor, which every reported sequence had to reach, also of tags that got no new one.

**Fix.** The floor applies only to tags that have reached it. Reports from before the floor are still outdated.

**Cost.** None.

**Test.** `TestCounterFloorAboveATagLeavesItsRobotsReady`.
