# Other updates restarted a leader's copy of bases

**Found by** an independent model's test, before any release had the bug.

**Symptom.** A leader needed 52 s to copy a base of 60 MB, while another tag moved every 30 s. It copied 255 MB, and the update never arrived. Release 4 took 63 s.

**Cause.** Each other update makes a running plan due for a review. Since [the download overlaps the copy](leader-without-bases-stalls-site.md), a review cancelled the copy, which discarded the partly received file.

**Fix.** The review follows the copy again. A plan that may be outdated gets no credits until the copy has ended.

**Cost.** Such a plan loses the overlap, and is as fast as in release 4.

**Test.** `TestReviewAndFurtherCreditsWaitForTheCopyOfBases`, which replaces the test of the interruption.
