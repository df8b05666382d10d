# A wiped robot lost its pin

**Found by** an independent model's test.

**How it showed.** A robot was pinned to v1 while the tag named v2. It was wiped, took over its entry, and activated v2. The pin stayed under a name that no robot had.

**Cause.** Pins and selections name a robot's key, and a wiped robot has a new one.

**Fix.** An enrollment or renewal first moves the pins of the keys whose store the robot has replaced, with their expiries, and copies their selections.
The robot gets no credentials before that, and a repeated request finishes it. The earlier disk takes the pin back when it returns.
An alias from the new key to the old one was rejected: agents select their part of a signed record by their own key, so the record must change anyway.

**Cost.** One change of each affected tag, which its history lists. A robot that has replaced a store scans the tags with pins or rollouts at each renewal.
A node of an earlier release moves nothing, so the pin then returns only with the next renewal.

**Test.** `TestWipedRobotKeepsItsPinAndExpiry` and `TestWipedCanaryStaysSelected`.
