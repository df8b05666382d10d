# A filter of large datagrams cost several windows

**Found by** an independent model's test.

**How it showed.** A router began to drop datagrams above 1,100 bytes. The node sent 3.8 to 5.5 MB in vain, and TCP began after 11 to 15 s. A later attempt dropped 2.3 MB more.

**Cause.** Each report of a ping reopened the window. The node also divided each lost fragment into halves, which passed the filter and counted as proof of a working path. A retry needed only a ping.

**Fix.** After 24 losses and a ping, the next round trip has 48 packets of full size and later ones 8, and smaller ones prove nothing. TCP then began after 4 s. A retry asks for padded pings.
The node sends only two pings without a report, because they delayed the move to TCP by 4 s when only reports were dropped.

The first attempt only limited the packets, and still cost 3.1 MB through the halves. With 8 packets in the first of those round trips, the link with handovers failed its test.

**Cost.** One slower round trip after an outage. About 6 KB for each retry of UDP.

**Test.** `TestFilterOfLargeDatagramsCostsAtMostOneWindow`, `TestRetryIsEstablishedOnlyIfThePathCarriesLargeDatagrams`, `TestNodeFallsSilentSoonAfterReportsAreDropped`.
