# A pause spared no robot at a canary's site

**Found by** an independent model's test.

**How it showed.** After an automatic pause, three waiting robots activated the failed build, because the canary of the first stage was at their site.

**Cause.** One ready robot kept the candidate for its whole site.

**Fix.** A site keeps the candidate only if all of its robots run it, and otherwise those robots do. They are added to the selection, so that a node of release 4 builds the same records from the log.
Naming every robot was rejected: a pause of 50,000 finished sites would add 100,000 names.

**Cost.** A robot that joins a finished site during the pause gets the candidate. With release 3, a partly updated site returns as a whole.

**Test.** `TestPauseOfASiteHoldsBackEachRobotThatDoesNotRunTheCandidate`. The checkers of `paused-rollouts` had one digest for a site, and now have one for each robot: `TestPauseOfSomeRobotsPermitsExactlyOneDigestOnEach`.
