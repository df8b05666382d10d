# A lost index blocked the restore of an earlier snapshot

**Found by.** An independent model's test.

**How it showed.** In a directory with snapshots of both formats and without `wisp-backup.json`, the restore of a snapshot of format 1 uploaded every object and then failed.

**Cause.** Before it takes read errors for damage, the restore tests the disk by reading that file. Only a backup of format 1 has rewritten the file by then.

**Fix.** Either copy of the index passes the test. `readIndex` was tried and rejected: it can succeed from cached listings alone, so a failed disk would pass.

**Cost.** None. Without both copies, that restore still fails until a backup has rewritten them.

**Test.** `TestSnapshotOfFormat1IsRestoredWithTheCopyOfTheIndex`.
