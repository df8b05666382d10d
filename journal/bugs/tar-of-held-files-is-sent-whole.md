# A new tar archive of held files is sent whole

**Found by.** It was a documented limit.

**How it showed.** An archive of 100 held files of 10 KB costs its whole megabyte.

**Cause.** A base is found by resemblance, and such an archive resembles none of its members.

**First fix.** a6491dc looked up the members by digest and copied them, for 4 KB. It was reverted: an independent tester (a model) showed that the other members lost the search for repeats
(24 MB instead of 14) and their weak base (15 MB instead of 10). A fix must keep both for the ranges between the copies.

**Regression** (tar-with-held-members-repeats-new-members). That is the tester's find above. The ranges between the copies were fixed pieces without a base.
6949f25 removed them, and `TestTarWithHeldMembersSendsARepeatedNewMemberOnce` fails before that commit.

**Fix.** The lookup is back. The ranges between the copies are cut from the archive's chunks, aligned with its base and marked with their repeats, so they keep both.
A compressed archive is not searched.

**Tests.** `TestTarOfHeldSmallFilesIsNotSentAgain`, `TestOtherMembersOfATarKeepTheirWeakBase`.
