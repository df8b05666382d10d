# An update needed four times its size by default

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** An incompressible update of 20 MB stalled with 75 MB free.

**Cause.** The default margin was as large as all that the update writes, including its temporary segments.

**Fix.** The margin counts only the files, and temporary bytes may use three quarters of it.

**Cost.** Until its segments are deleted, such an update leaves less space free.

**Test.** `TestSegmentsDoNotEnlargeTheDefaultMargin`.
