# A proxy's status 404 dropped versions from a restore

**Found by.** An independent model's test.

**How it showed.** A reverse proxy before S3 answered 404 for 0.3 s. The restore finished without up to 59 of 60 versions, and could not be repeated.

**Cause.** minio-go reports `NoSuchKey` for any 404 of an object, also without an error document. That counted as an absent blob, and even for a write.

**Fix.** Only a read can show an absent blob: by the error document of S3, or else by a successful listing that lacks the name. Any other result ends the command.
Always requiring the listing was rejected: a server that has lost an object's data but still lists it would block the restore of everything else.
A response that ignores the requested range no longer counts as a short blob either.

**Cost.** One listing for each absent blob behind a proxy that replaces error pages.

**Test.** `TestBlobIsAbsentOnlyIfTheBucketSaysSo`, `TestIgnoredRangeIsNoDamage`.
