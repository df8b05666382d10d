# Larger changed files hid reverted ones

**Found by** an independent tester (a model), testing sites and robots.

**Symptom.** A build reverted and edited ten files of 400 KB, and changed a build stamp in 64 larger ones. The 4 MB crossed again, although the robots held the earlier versions.

**Cause.** [Earlier versions](partly-reverted-file-is-resent.md) were searched only if one of the 64 largest changed files had been replaced.

**Fix.** The comparison covers a further 64 MiB of changed files. If there are more, earlier versions are searched without a comparison.

**Cost.** A node reads up to 64 MiB more, and the bases of those files, once for each set of bases. Sites with different histories share fewer plans of updates with many files.

**Test.** `TestLargerFilesDoNotHideAReplacedFile`.
