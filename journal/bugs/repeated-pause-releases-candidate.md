# A second pause released the candidate to another site

**Found by.** An independent tester (a model), in the part "history".

**How it showed.** The tester read it in the code, and a test reproduced it. One robot reported the candidate after a pause. Another `rollout pause`
then gave the candidate to its whole site.

**Cause.** Each pause selected the sites that keep the candidate from all sites of the rollout.

**Fix.** A paused rollout selects only among those that keep it already.

**Cost.** None.

**Test.** `TestRepeatedPauseReleasesTheCandidateToNoFurtherSite`.
