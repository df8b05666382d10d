# A later build lost its bases on a small disk

**Found by** an independent tester (a model) of the site fixes.

**Symptom.** The site finished a cancelled file as the base of an edited one, and then downloaded 20 MB of it again. On a smaller disk, the update used `--min-free`.

**Cause.** The leader kept the decoded files staged, and the installation copied them. It then lacked space, and evicted the cancelled plan. That failure ended the download, which discarded the staged files.

**Fix.** The leader commits the files of a reused plan that has equal or similar files, so the installation needs no copies.

**Cost.** One sync of those files. They stay as long as other files of an interrupted update.

**Test.** `TestBasesFromACancelledDownloadNeedNoSpaceForCopies`.
