# Response times revealed another repository's file

**Found by.** It was a known issue.

**How it showed.** `push/missing` read more manifest pages for a file that only another repository has than for a file that none has: 280 ms against 3 ms with 2,000 small versions.

**Cause.** Beyond its first version, the search of the caller's repositories continued only while a requested file was stored somewhere, and its bound grew with the stored sizes.

**Fix.** The search continues for absent files too, and its bound uses the sizes that the caller states in its request or manifest. A fixed bound would have uploaded large files
of older versions again, and lost them as delta bases. The replicas of hidden files are no longer checked. Both cases now take 340 to 360 ms in that measurement.

**Cost.** Nearly every request of a limited push now searches to its bound. With ten versions of 180,000 files in memory, an earlier attempt measured 0.26 to 0.28 s of CPU time for that,
beside 0.03 to 0.05 s. The bound is at most 16 million entries, and counts 256 for each version. Clients of release 2 state no sizes, so they upload a file again that only old versions have.

**The last lookup.** The lookup of the caller's own uploads did other work for an index entry that exists. The index now has a second entry for each object that a limited token uploaded,
under SHA-512/256 of the digest and the token's ID, and that lookup reads only those. With SHA-256, a file of exactly those bytes would have had the key as its digest, and forged the proof.
Reading the tables of the token's packs instead needs no entry, but a build machine has thousands of packs. The entries go when a collection repacks their pack. Packs that an earlier release indexed have none, which costs an upload.

**Open.** Disk use shows whether a file was new, and an OCI push does not write a file that is stored. Hiding those needs separate storage for each repository.

**Test.** `TestSearchEffortDoesNotRevealAFileOfAnotherRepository` counts page reads, and `TestLookupOfUploadsFindsOnlyThoseOfTheCaller` index entries, so that they need no clock.
