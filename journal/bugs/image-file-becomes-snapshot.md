# A rebuilt index listed a file of an image as a snapshot

**Found by.** An independent tester (a model), in the part "storage".

**How it showed.** A limited token pushed a file in the format of snapshot metadata. A backup was killed after it had copied the file, and both
index files were lost. The restore selected that file and exited 0; the tag was absent, and the token became an admin.

**Cause.** [An earlier fix](rebuilt-index-ignores-metadata-object.md) made a rebuild search `objects/`, and excluded only what a snapshot references.

**Fix.** A rebuild marks a snapshot without a copy in `metadata/` as unverified. If it is the latest, `restore` and `verify` need `--snapshot`. It
contributes no revocations, key changes or counter floor, gets no second copy, and hides no other snapshot. Omitting it would bring back the
earlier bug. A backup with an empty `metadata/`, as release 1 writes, is not covered: nothing in it separates the two kinds of object.

**Cost.** One optional field in the index, which release 2 does not honor. A real snapshot that lost that copy and both indexes needs `--snapshot`.

**Test.** `TestRebuiltIndexDoesNotTrustAnUnreferencedObject`.
