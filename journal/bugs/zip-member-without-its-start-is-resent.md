# A zip member without its first mebibyte got an unrelated base

**Found by** an independent tester (a model), part: robots.

**How it showed.** One member of a 40 MB zip lost its first 1.1 MB. The update cost 4.2 MB, and now costs 20 KB. An added start failed too.

**Cause.** [The earlier fix](grown-stream-gets-unrelated-base.md) compared only the first plain mebibyte of the candidates. Without a match, size decided.

**Fix.** Candidates are compared by the anchors of all their plain bytes. A first fix compared prefixes of 16 MiB, or eight times the new stream, to keep the work linear, and so missed
short suffixes. Inflating each stream at most once needs no such limit. A vote of position and index would fail after a removed member.

A base that expands beyond 64 MiB is divided, and a piece got the range at its own relative position. It now gets the range around its anchors, if that has more of them.
An archive that shrank to under an eighth was not divided at all, and was sent whole.

**Cost.** Planning inflates the candidates once more, and both files if the base expands beyond 64 MiB. It holds about 500,000 anchors for each at most.

**The remainder.** A piece has one base range, because a decoder expands only one, so content from two distant parts of such a base was partly sent again. A piece is now divided where its anchors
leave that range, up to three times. It is not if its first eighth would be cut from the start of a stream, because zlib's fastest levels cannot be reproduced from the middle.

**Test.** `TestStreamWithAnotherStartFindsItsBase`, `TestShortSuffixOfAStreamFindsItsBase`, `TestBaseRangeFollowsContentThatMovedWithinALongStream`.
`TestStreamThatLosesItsLongMiddleIsNotSentAgain` has the remainder.
