# One oversized build stopped every tag

**Found by** an independent tester (a model), part: sites.

**How it showed.** After one tag moved to a build that fitted no robot, another tag's 15 MB update stopped at 884 KB, even after a rollback of the
first.

**Cause.** Each robot led in turn and published a disk failure, so none could be a holder and the window never opened. The failure ended only when the
latest download's size fitted or no robot had any request.

**Fix.** The robot stores no required size. A disk failure lasts while a plan does not fit whose manifest has a request that has not failed. A build
that fits no robot has none, and only its own requests report it.

**Cost.** Other downloads may pause for one disk probe, about 7 s.

**Tests.** `TestOversizedBuildCostsOtherTagsNothing`.
