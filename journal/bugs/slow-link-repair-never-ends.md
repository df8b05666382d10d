# Repair never ended on a slow link

**Found by.** An independent model's test.

**How it showed.** At 20 Mbit/s, a node with an empty disk received 324 MiB in 151 s, and still lacked 4 of 9 packs.

**Cause.** The timeout of 15 s covered a whole read, and four reads shared the link.

**Fix.** The timeouts of reads and writes restart with each byte. The same repair takes 59 s and 131 MiB.

**Cost.** A read from a very slow node no longer moves to another after 15 s.

**Test.** `TestTransferOfAPackTimesOutOnlyWithoutProgress`.
