# A zip file with reordered members was sent again

**Found by** an independent tester (a model), part: content.

**How it showed.** A zip file of 10 MB that expands to 200 MB cost 6.4 MB, although no member had changed.

**Cause.** An archive above 64 MiB is cut into pieces, each with the base range at the same relative position.

**Fix.** The anchors of small chunks serve as samples. If more of them have moved out of their piece's base than have changed, the file is not cut
that way. Keeping the plain pieces whenever most bytes match was rejected, because it sends whole members where an archive in the same order gets
deltas. The case costs 77 KB.

**Cost.** The plan reads both versions of such an archive once more.

**Test.** `TestReorderedMembersOfLargeArchiveAreNotSent`.
