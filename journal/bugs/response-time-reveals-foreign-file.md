# Response times reveal another repository's file (open)

**Found by.** It was a known issue.

**How it showed.** `push/missing` reads more manifest pages for a file that only another repository has than for a file that none has.

**Cause.** Beyond its first version, the search of the caller's repositories continues only while a requested file is stored somewhere.

**Fix.** None yet. Searching for absent files too would read up to a million entries for nearly every push of a limited token. It would not close the
channel either: the search's bound grows with the stored sizes, and an index lookup that hits does other work than one that misses.

**Cost.** None.

**Test.** `TestKnownIssueSearchEffortRevealsAFileOfAnotherRepository` counts page reads, so that it needs no clock.
