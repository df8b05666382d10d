# Response times revealed another repository's file

**Found by.** It was a known issue.

**How it showed.** `push/missing` read more manifest pages for a file that only another repository has than for a file that none has: 280 ms against 3 ms with 2,000 small versions.

**Cause.** Beyond its first version, the search of the caller's repositories continued only while a requested file was stored somewhere, and its bound grew with the stored sizes.

**Fix.** The search continues for absent files too, and its bound uses the sizes that the caller states in its request or manifest. A fixed bound would have uploaded large files
of older versions again, and lost them as delta bases. The replicas of hidden files are no longer checked. Both cases now take 340 to 360 ms in that measurement.

**Cost.** Nearly every request of a limited push now searches to its bound. With ten versions of 180,000 files in memory, an earlier attempt measured 0.26 to 0.28 s of CPU time for that,
beside 0.03 to 0.05 s. The bound is at most 16 million entries, and counts 256 for each version. Clients of release 2 state no sizes, so they upload a file again that only old versions have.

**Open.** The lookup of the caller's own uploads still does other work for an index entry that exists, and disk use shows whether a file was new. Hiding those needs separate storage for each repository.

**Test.** `TestSearchEffortDoesNotRevealAFileOfAnotherRepository` counts page reads, and `TestKnownIssueIndexLookupReadsTheEntryOfAnotherRepository` index entries, so that they need no clock.
