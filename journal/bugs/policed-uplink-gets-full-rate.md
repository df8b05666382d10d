# A severe policer did not lower the rate of a download

**Found by** an independent model's test.

**How it showed.** After a carrier policed a 5 Mbit/s uplink to 16 kbit/s, the node sent 23 MB in 40 s for a 10 MB update. 99.6% were dropped, and all counted against the site's budget.

**Cause.** Each reduction of the rate needed the arrival times of full packets, and the policer passed almost only small ones. Their reports kept opening the window, and a long run of losses counted as an outage.

**Fix.** `collapseLimiter` counts delivered bytes, whatever their packets' size. After two consecutive round trips that lose over half, it limits the rate to twice the delivered one, or 48 kbit/s.
The second consists of packets that were sent after the first had been reported, so an outage that has ended sets no limit. The limit doubles with each better round trip, or grows eightfold with a clean one, and leaves the estimate of the capacity unchanged.

**Cost.** After seconds of over 50% loss, the rate needs about three round trips of 8 packets to return.

**Test.** `TestRateFollowsTheDeliveredBytesWhileReportsArrive`.
