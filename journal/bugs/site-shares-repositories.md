# Robots of one site read each other's repositories (open)

**Found by.** It was a known issue.

**How it showed.** A robot pulled from a repository that only its peer's patterns allow. A moved robot exported an image of its former site.

**Cause.** A site is the unit of access. Any robot may have to download, decode and hold an update for all others.

**Fix.** None; this is reasoning, not an attempt. With a lease and a peer group for each set of patterns, a file that two repositories share would cross the uplink
twice. Encryption for each repository has the same effect. Refusing an enrollment with other patterns would prevent changing them one robot at a time.
Deleting images at a move would break the promise that a reported image still starts, and would protect nothing: the disk is at the new site before the agent knows.

**Cost.** None.

**Test.** `TestKnownIssueRobotReadsTheRepositoriesOfItsPeers`, `TestKnownIssueMovedRobotKeepsTheImagesOfItsFormerSite`.
