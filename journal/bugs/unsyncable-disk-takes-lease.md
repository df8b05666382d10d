# A robot with failing syncs led after a restart

**Found by** the `robot-damage` fault schedule, with seed 50304.

**Symptom.** The restart of a leader whose syncs failed cost 14 KB more than one window.

**Cause.** A failed sync discards its segments, and the leader requested them again, in addition to the window that its restart had cost. The probe at an agent's start did not sync.

**Fix.** The probe syncs its file, and also runs after a failed sync. While it fails, the robot requests nothing and yields to a healthy peer.

**Cost.** One sync at each start.

**Test.** `TestFailingSyncsStopDownloads`. The seed's timing does not repeat, so only this test shows the gain.
