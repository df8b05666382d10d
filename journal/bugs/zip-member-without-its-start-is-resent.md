# A zip member without its first mebibyte got an unrelated base

**Found by** an independent tester (a model), part: robots.

**How it showed.** One member of a 40 MB zip lost its first 1.1 MB. The update cost 4.2 MB, and now costs 20 KB. An added start failed too.

**Cause.** [The earlier fix](grown-stream-gets-unrelated-base.md) compared only the first plain mebibyte of the candidates. Without a match, size decided.

**Fix.** Unless about half of that mebibyte matches, longer prefixes are compared: 16 MiB, or eight times the new stream if that is less. The comparison uses
chunk anchors, because a substring search for each sample takes quadratic time. A vote of position and index would fail after a removed member.

**Cost.** Planning inflates up to 64 MiB more for each such stream. The six published pairs of archives, compressed files and conda packages keep their sizes.

**Test.** `TestStreamWithAnotherStartFindsItsBase`. `TestKnownIssueShortSuffixOfAStreamGetsAnUnrelatedBase` shows what remains.
