# A nested archive exceeded the memory of an agent

**Found by** an independent model's test.

**How it showed.** A tar.zst of 140 MB with a changed gzip member took 480 MiB of anonymous memory. It now takes 193 MiB.

**Cause.** Each level of nesting, and the plain bytes of a large base, were heap buffers that grew by appending and that no reservation counted.

**Fix.** They are temporary files if they [do not fit the decoder's memory](nested-archive-stalls-nearly-full-robot.md), and a nested level is expanded directly into its parent's output. For agents without `large-streams`, the encoder leaves nested streams compressed above 96 MiB.

**Cost.** Temporary space of the archive's size. Older agents get the changed compressed members of such archives whole.

**Test.** `TestLargeNestedArchiveIsNotOnTheHeap`.
