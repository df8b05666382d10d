# The command's clock lowered a tag's sequence

**Found by.** An independent tester (a model), in the part "known".

**How it showed.** A second restore, from another copy of the backup and with a clock that was a day slow, gave a lower sequence.

**Cause.** The floor used only the backup's index and the command's clock.

**Fix.** The first step returns a floor from the nodes' clocks and records, and the restore uses the higher one. With all clocks wrong no
fix exists, because neither the copy nor the new cluster has a record of the first restore.

**Cost.** One response field.

**Test.** `TestRepeatedCounterFloorsStayNearTheClock`.
