# Every later update paid for a cancelled build

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** After the rollback of a download with 4,000 files, each update above 960 KiB cost 147 KB more. It never finished if only a peer stored that download and the leader had no space for it.

**Cause.** The received files of a cancelled build counted as delta bases of every large update of its repository, and naming them needs that build's manifest. The leader waited for a copy that its disk limit had suspended.

**Fix.** For a plan that another update has followed, the registry samples 64 files of the new plan and compares their bases with the cancelled build's files. The site ignores the build unless it saves 64 KiB more than its manifest costs. A leader that cannot store more of a stopped plan uses what it has.

**Cost.** Such a comparison loads two manifests and reads samples. Samples can miss a better base, as among model weights that already have one. A leader without space downloads files that only the peer's cancelled download has. The first update after a cancellation still costs the diff.

**Test.** `TestLaterUpdatesDoNotDownloadTheManifestOfARolledBackBuild`, `TestLeaderNeedsNoSpaceForTheCancelledDownloadOfAPeer`.
