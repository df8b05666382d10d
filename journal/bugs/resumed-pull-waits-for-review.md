# A repeated fast pull waited for minutes

**Found by** an independent test of first pulls.

**Symptom.** A pull that was interrupted after its switch to the quick encoding showed no progress and no reason for minutes when it was repeated.

**Cause.** Without a lease, the pull resumed whichever of its two plans had the higher ID, and the other was a new claim. The registry then computed a plan with those inputs, whose deltas are modelled,
and a plan that is not yet admitted waits for its review without a timeout.

**Fix.** A leader resumes its newest started plan. The registry ignores the claim of a variant whose segments the current plan has too.
If the only new claims are plans that the resumed one has replaced, the review pauses it for at most 30 s, like a running plan.

**Cost.** None known. If an earlier plan has grown since and the review takes over 30 s, shared files can cross again until it ends.

**Test.** `TestResumedReplacementContinuesDuringALongReview`, and the end of `TestEncodingFollowsTheUplinkSpeedAndKeepsBegunBundles`.
