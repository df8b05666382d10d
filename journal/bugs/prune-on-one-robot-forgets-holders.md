# A holder that had deleted its copy ended the wait for the others

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** One of two robots deleted a paused download, and the other was off for 19 s around the resume. All 9.8 MB crossed again.

**Cause.** A recorded holder counted as reached once it stored any plan for the manifest, even a new and empty one.

**Fix.** It must store the recorded plan, and some bundle bytes if more than a window is known to have been sent. Requiring a lag of at most one window was rejected: without descriptors the lag is only an upper bound, so intact holders would fail that test.

**Cost.** The leader waits for the other holders, up to the holder timeout.

**Test.** `TestSimulatedHolderThatHasDeletedItsCopyWaitsForTheOthers`.
