# An ended mount kept failing an agent without root

**Found by.** An independent model's test.

**How it showed.** Root unmounted an image whose file had been repaired. The agent reported the mount until a command of root removed its directory.

**Cause.** Only root can lock, probe and remove an instance, and every remaining one counted as running.

**Fix.** Without root, an instance has ended if `/proc/locks` lacks its directory and no process's mount table has it.

**Cost.** That misses a detached mount with open files, and one outside the agent's PID namespace. With `hidepid`, every instance still counts as running.

**Test.** `TestUnprivilegedUserReportsADamagedMountOnlyUntilItEnds`.
