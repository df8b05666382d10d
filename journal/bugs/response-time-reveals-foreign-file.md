# Response times reveal another repository's file (open)

**Found by.** It was a known issue.

**How it showed.** `push/missing` reads more manifest pages for a file that only another repository has than for a file that none has.

**Cause.** Beyond its first version, the search of the caller's repositories continues only while a requested file is stored somewhere.

**Fix.** None. One attempt searched for absent files too, and the test then passed. With ten versions of 180,000 files in memory, that added 0.26 to 0.28 s of
CPU time to a search of 0.03 to 0.05 s, for nearly every request of a limited push. It was dropped because it leaves the channel open: the search's bound grows with
the stored sizes, and the caller controls how many entries its repositories have. A fixed bound would upload large files of older versions again and lose them as
delta bases, which breaks promises; equal response times were never promised. An index lookup that hits also does other work than one that misses. A complete fix
needs an index of files for each repository.

**Cost.** None.

**Test.** `TestKnownIssueSearchEffortRevealsAFileOfAnotherRepository` counts page reads, so that it needs no clock.
