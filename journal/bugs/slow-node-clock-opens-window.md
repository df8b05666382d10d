# One slow clock of two opened a window

**Found by.** An independent model's test.

**How it showed.** With one of three nodes down, a node that restarted six hours behind made a robot restart outside its window.

**Cause.** The earlier of two clocks is safe for an expiry, but not for a window.

**Fix.** A node gives no schedule while it knows exactly two clocks that differ by over a minute, nor in its first 10 s until it has seen a second clock. Requiring a majority of all nodes was rejected, because a forced quorum would then open no window.

**Cost.** Such robots wait, with the reason. Download windows still follow the earlier clock.

**Test.** `TestClockThatNoOtherConfirmsIsReported`.
