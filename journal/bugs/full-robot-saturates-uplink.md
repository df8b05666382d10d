# A robot without space saturated the uplink

**Found by** an independent tester (a model), part: sites.

**How it showed.** The only follower of a tag lacked the space for its update. The site received up to 81 MB in 190 s without progress, and another
tag's update starved.

**Cause.** The failed request ended the download, which counted as a change of sources. The immediate retry had no plan, so it failed for missing
content, which cleared the failure. The leader restarted the download, and the descriptors of each round crossed the uplink unused.

**Fix.** An installation remembers the space that it lacked, and checks that first, without a plan. Its request stays failed until the space exists or
a peer has the image. Files that the robot stores meanwhile are deducted, because they may belong to the update.

After any other local failure, the end of the download does not shorten the backoff, and a change of sources does not reset it.

**Cost.** Freed space is noticed within 15 s.

**Tests.** `TestRobotWithoutSpaceLeavesTheUplinkIdle`, `TestEndOfADownloadDoesNotShortenTheBackoffOfALocalFailure`.
