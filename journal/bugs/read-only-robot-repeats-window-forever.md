# A read-only robot repeated a window without end

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** The filesystem of a site's only robot became read-only during a download. 12.5 MB crossed twice in 90 s.

**Cause.** A write fails only after its segment has crossed the uplink, and the leader requested a whole window again every 10 s.

**Fix.** A failed write of a segment stops downloads [as a failed sync does](failing-sync-repeats-window-forever.md), until the probe can write.

**Cost.** The same as for syncs.

**Test.** `TestFailingWritesStopDownloads`.
