# The received files of a partial bundle were no bases

**Found by.** An independent tester (a model), who reviewed fixes to robots.

**How it showed.** A build replaced 100 files of 200 KB and was rolled back after 10 MB. After a hotfix, a build added one byte to each file, and all 10 MB crossed again. Now 126 KB do.

**Cause.** The received files were all in the first bundle, of 16 MiB. A site took only whole bundles from a stopped plan, so it saw nothing to reuse. The hotfix is not needed for that.

**Fix.** Every codec decodes a stream, so the leader now decodes a bundle up to its first missing segment and keeps the files that end there. It counts such a prefix as it counts whole bundles:
as possible bases within a series, and as equal files for any image.

**Cost.** Decoding a prefix reserves disk space for the whole bundle. More updates after a cancellation request the manifest of the cancelled build. No format changes.

**Test.** `TestReceivedFilesOfAPartialBundleAreBasesAfterAHotfix`, `TestAnotherRepositoryUsesTheReceivedFilesOfAPartialBundle`, `TestTruncatedBundleYieldsItsFirstFiles`.
