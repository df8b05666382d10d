# Fleet status and its page showed wrong figures and reasons

**Found by** independent testers (models), on real processes; the fall of the layer pulls in the [walkthrough](../walkthrough.md).

**Symptom.** With two builds in progress, a site was "79%, done 6 seconds from now" with 77 s left. A paused rollout was "released to 3 sites" although one had it, its uplink figure fell, and its failed robot vanished. A follower or an uplink that went silent at a release read "has not yet reported" for minutes. A site's layer pulls fell when a robot left. After a failed logout, the page never refreshed.

**Cause.** Progress described one plan. The rollout's figures followed the sites that get the candidate at present, and the layer pulls the present robots. An absence waited for another change. The logout stopped the refresh for good, and had no timeout.

**Fix.** Progress sums all plans since the site was idle, and has no finish time while a size is unknown. A later build is planned only once the shared files have arrived, so until then the status says that another update follows. The page counts the sites that get the candidate; failures and cost include those from which a pause withholds it. A site keeps the layer pulls of its former robots. A robot that misses an update is reported absent after 10 s, and a site that has not answered a change of a tag for 15 s gets that reason. A failed logout resumes the refresh.

**Cost.** One field in a site's record. An idle site's silent loss still takes up to 6 minutes to notice, because only idle traffic could show it earlier, and an offline robot still counts with the version that it is known to hold.

**Test.** `TestProgressCoversAllDownloadsOfTheSite`, `TestQueuedBuildLeavesTheFinishTimeUnknown`, `TestPauseLowersNeitherTheFailuresNorTheCostOfARelease`, `TestLayerPullsOfASiteOutlastItsRobots`, `TestAbsenceIsReportedEarlyOnlyForARobotThatMissesAnUpdate`, and in a browser `TestPageCountsOnlyTheSitesThatGetACandidate`, `TestPageRefreshesAfterALogoutWithoutAnAnswer` and `TestFleetPageNamesAnUplinkThatIsSilentlyLostAtARelease`.
