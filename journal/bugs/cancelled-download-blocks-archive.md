# An archive was refused for space that it could have had

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** `archive load` failed for lack of 2 MiB while a cancelled download occupied 30 MB. A second load of an image that the robot held needed the space for all its files again.

**Cause.** Only installations and downloads evicted plans, and a load always reserved the size of the archive's files.

**Fix.** A load that lacks bytes evicts plans too. If its files do not fit, it succeeds when the robot or its peers supply the image.

**Cost.** None.

**Test.** `TestArchiveGetsTheSpaceOfACancelledDownload`.
