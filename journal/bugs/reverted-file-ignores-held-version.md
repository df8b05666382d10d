# An edit of an earlier version of a file was sent whole

**Found by** an independent tester (a model), part: clients.

**How it showed.** Build 3 returned to the 10 MB file of build 1, with one changed byte, and cost 10 MB. [An old build as the only
base](older-image-becomes-delta-base.md) also still occurred with 200 files of 40 KB.

**Cause.** Only the nearest version of a file was considered, and only from 64 KiB.

**Fix.** If a sampled file resembles none of its selected versions, up to four are compared. Always doing so was rejected, because sites with
different histories would then share no plan. A small file counts with a probability in proportion to its size, which its digest decides, and the best
version is chosen for every file of 256 bytes or more.

**Cost.** Before the first plan for a set of bases, up to 64 changed files are sampled.

**Test.** `TestEditedFilesUseTheirClosestHeldVersion`.
