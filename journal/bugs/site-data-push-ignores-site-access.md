# Site data for a limited site silently never arrived

**Found by.** An independent model's test.

**How it showed.** The push succeeded, the robot blamed its token, and the manual's remedy was refused.

**Cause.** The push checked only that the site exists, and the manual predated the patterns of sites.

**Fix.** The push warns, and it, the robot's reason and the manual name `wisp site access`. It is not refused, because pushing before granting access is a valid order. Granting the access would let a push token widen what a site reads.

**Cost.** None.

**Test.** `TestSiteDataResponseReportsASiteThatCannotReadIt`.
