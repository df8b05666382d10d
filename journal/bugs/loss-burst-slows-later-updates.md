# A loss test lowered the rate of later updates

**Found by** an independent model's test.

**How it showed.** After 10 s with 35% loss, updates of 500 KB took 12 to 16 s instead of 1.8 s, for minutes. Behind a policer, one update of 300 KB left the next ones at a quarter of the rate.

**Cause.** The controller lowered the rate repeatedly during the burst, and took its end for the effect of the last reduction, so the path counted as policed.
In the second case, the measured rate included the sparse repetitions after the transfer's last packet.

**Fix.** Loss that outlasts a reduction to the delivered rate does not depend on the rate. When it ends, or its transfer does, the earlier estimate returns, and a probe verifies it.
A measurement ends at the last packet of a transfer.

With two failed reductions as the condition, bursts of 2 to 3 s still slowed later updates up to fivefold; one costs nothing on the simulated policers.

**Cost.** None on the simulated links. Of 460 simulated pairs of updates behind policers, the slowest takes 2.1 times the transmission time instead of 11.4.

**Test.** `TestLossBurstDoesNotSlowLaterUpdates`, `TestTransferThatEndsDuringALossTestDoesNotLowerTheRateBehindAPolicer`.
