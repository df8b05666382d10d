# A new tar archive of held files was sent whole

**Found by.** It was a documented limit.

**How it showed.** An archive of 100 held files of 10 KB cost its whole megabyte. It now costs 4 KB.

**Cause.** A base was found by resemblance, and such an archive resembles none of its members.

**Fix.** If a tar archive has no previous version, the planner looks up the digest of each member. Held members of 1 KiB or more become copied items, if they are a quarter of the archive.

**Open.** A compressed archive is still sent whole. Its codec expands one base, so copying from many would need a new format.

**Cost.** Planning reads up to 1 GiB of such archives. The other members are compressed in smaller bundles. Robots of earlier releases decode these items.

**Test.** `TestTarOfHeldSmallFilesIsNotSent`, `TestHeldMembersOfATarAreCopied`. `TestKnownIssueCompressedTarOfHeldFilesIsSentWhole` shows what remains.
