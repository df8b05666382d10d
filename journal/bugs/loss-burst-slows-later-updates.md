# A loss test lowered the rate of later updates

**Found by** an independent model's test.

**How it showed.** After 10 s with 35% loss, updates of 500 KB took 12 to 16 s instead of 1.8 s, for minutes. Behind a policer, one update of 300 KB left the next ones at a quarter of the rate.

**Cause.** The controller lowered the rate repeatedly during the burst, and took its end for the effect of the last reduction, so the path counted as policed.
In the second case, the measured rate included the sender's waits for credits, and the sparse repetitions after its last packet.

**Fix.** Loss that outlasts a reduction to the delivered rate does not depend on the rate. When it ends, or its transfer does, the earlier estimate returns, and a probe verifies it.
The rate is measured over the longest range without a pause, and a reduction that rests on under 40 packets is no evidence of a burst.

With two failed reductions as the condition, bursts of 2 to 3 s still slowed later updates up to fivefold; one costs nothing on the simulated policers.

**Cost.** Up to 1.6% more bytes in one of 16 simulated policers, where the slowest update takes 1.07 times its transmission time instead of 2.08.
Behind a bucket of 2 MB, the worst of 20 first downloads costs 1.17 times its bytes instead of 1.13; the median is unchanged.

**Test.** `TestLossBurstDoesNotSlowLaterUpdates`, `TestPauseDuringALossTestDoesNotLowerTheRateBehindAPolicer`.
