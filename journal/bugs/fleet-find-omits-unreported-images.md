# A search missed the images that a report omitted

**Found by** an independent model's test.

**How it showed.** `wisp fleet find` printed "No searched image has such a file" and exited 0 for a robot that held the file. Another file of that image awaited a repair, or the robot had over 64 references.

**Cause.** A report listed only complete ready images, cut to 64 without a marker, and the search took the list for complete. A damaged ready image also hid its reference's intact active image, from the status and from retention.

**Fix.** A report lists damaged references with both digests, and counts the images that it omits. The search, the status table and retention read the former. A robot with omitted images is searched as far as it is known, and named as not searched.
Guessing from `AwaitedTags` for earlier agents was rejected: every robot before its first image would then fail the search.

**Cost.** About 60 bytes in a report for each damaged reference. The robot and its site's leader both need this release.

**Tests.** `TestFleetFindNamesARobotWhoseRepairWaits`, `TestRobotWithOmittedImagesIsNotSearchedCompletely`, `TestDamagedImageStaysInUse`.
