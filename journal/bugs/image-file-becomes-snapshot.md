# A rebuilt index listed a file of an image as a snapshot

**Found by.** An independent tester (a model), in the part "storage".

**How it showed.** A limited token pushed a file in the format of snapshot metadata. A backup was killed after it had copied the file, and both
index files were lost. The restore selected that file and exited 0; the tag was absent, and the token became an admin.

**Cause.** [An earlier fix](rebuilt-index-ignores-metadata-object.md) made a rebuild search `objects/`, and excluded only what a snapshot references.

**Fix.** A rebuild marks a snapshot without a copy in `metadata/` as unverified. If it is the latest, `restore` and `verify` need `--snapshot`. It
contributes no revocations, key changes or counter floor, gets no copy in `metadata/`, and hides no other snapshot. Omitting it would bring back the
earlier bug. The first fix exempted a backup with an empty `metadata/`, as release 1 writes, but an interrupted first run leaves the same. Nothing
in it separates the two kinds of object, so all its snapshots are unverified, except those that a readable index names. Their revocations
and key changes still count, because they can only refuse. A restore exceeds the counter floor of the snapshot that it selects.

**Cost.** One optional field in the index, which release 2 does not honor. A real snapshot that lost that copy and both indexes needs `--snapshot`,
and so does a backup of release 1 that lost its only index. Two tests of that case now expect the refusal and then select the snapshot.

**Test.** `TestRebuiltIndexDoesNotTrustAnUnreferencedObject`, `TestRebuiltIndexTrustsNoObjectWithoutAnyMetadataCopy`.
