# An unrelated archive restarted a download

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** After `archive load` or `adopt`, 13.7 MB of a 20 MB file crossed again.

**Cause.** New content made the site drop every unfinished plan. The next plan divides a file at other offsets, so a started file was lost.

**Fix.** The leader reviews a started plan whenever an image appears or the plan resumes: the registry computes the plan that the site would get now, and compares the two. The leader replaces its plan only if fewer bytes then remain, and first finishes the started files. Offsets that depend only on the file were not chosen: they would change every cached bundle, and the codec and effort also depend on the plan.

**Cost.** Two requests of about 1 KB, and a plan that the registry computes. Credits pause for the answer, for at most 30 s, except after a takeover or one of the site's own downloads.

**Test.** `TestImageThatArrivesDuringADownloadShortensItAndRepeatsNothing`.
