# A build that waited for space blocked a small fix

**Found by** an independent tester (a model), whose part was the fixes of the site engine.

**Symptom.** A fix of 200 KB was never installed, and the lease moved continuously.

**Cause.** The leader decoded the stopped build's bundles as possible bases. That lacked space, which counted as a failure of its disk.

**Fix.** Without space, the search omits another build's files. A stopped plan of which nothing more is needed is not opened.

**Cost.** On such a disk, the update gets no files from that build.

**Test.** `TestCancelledDownloadBlocksNoSmallUpdateAndRespectsMinFree`.
