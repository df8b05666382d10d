# Repair never ended on a slow link

**Found by.** An independent model's test.

**How it showed.** At 20 Mbit/s, a node with an empty disk received 324 MiB in 151 s, and still lacked 4 of 9 packs.

**Cause.** The timeout of 15 s covered a whole read, and four reads shared the link.

**Fix.** The timeouts of reads and writes restart with each byte. That alone also removed the failover from a slow sender: an independent model's test
drained a node that sends 1 Mbit/s, which took over 120 s instead of 17. So after 15 s, a read is hedged on each other replica in turn, for 15 s each, and a node that loses is read last for 10 minutes.

**Cost.** If the reader's own link is slow, the hedged reads are wasted: the same repair takes 69 s and 154 MiB, and took 59 s and 131 MiB without them.

**Test.** `TestTransferOfAPackTimesOutOnlyWithoutProgress`, `TestSlowTransferIsHedgedOnOtherNodes`.
