# The smaller side of an idle split site got the download

**Found by** an independent tester (a model), at a site of 38 robots.

**Symptom.** The LAN split while the site was idle, and a release followed. The larger side got no update until the split ended.

**Cause.** My first guess was the lease rules, and it was wrong: the larger side did get the lease, after 9 to 16 s. Until then the leader counted all 38 robots, because idle heartbeats time out after 15 s.
Its holders were on its own side, so the window did not stop it. The larger side then lacked more than a window of sent bytes, and had to wait for them. The cause does not depend on the site's size.

**Fix.** A leader that begins to download asks every peer for a heartbeat. While more than half of the site has not answered, it issues no credit, and its answer to a probe leaves those peers to a challenger that names them.
No timeout is shortened, so a busy robot is not removed. In a large site, a leader that has lost most robots also waits 26 s instead of 6. That follows from the timeouts and was not observed:
a side without watchers or successors detects the loss up to one idle interval later than the leader, and removes the other side after 8 to 10 s more.

38 real agents, split into 16 with the leader and 22 for 45 to 70 s, with 10 MB at 600 ms. One run each, on a loaded machine:

| Split | Mbit/s | The larger side before | After |
|---|--:|---|---|
| At the release | 5 | Waits | Ready after 30 s |
| After the first 10 KB | 5 | Waits | Ready after 32 s |
| At 40% | 2 | Ready | Ready, with the rule below |
| At 40% | 3.5; 5 | Waits | **Waits**, with the rule below |

**Open.** During a download the leader removes a silent follower after 3 s. At more than about 2 Mbit/s, the bytes of that time exceed the window.

| Option | Result |
|---|---|
| Count peers with an overdue heartbeat as departed, after 1.2 s | Built and removed. It changed none of the three results, probably because the bytes in flight already take half of the window |
| Let the median robot's lag limit the window | Not built. In a large site most robots report that once a second, and on shared Wi-Fi they lag by many windows, so every download would be slower |

**Cost.** Two small messages for each robot and download. If most robots of an idle site lose power just before a release, it starts once their heartbeats have timed out and the wait above has ended.

**Tests.** `TestLeaderDownloadsOnlyOnceHalfOfItsSiteHasReplied`, `TestLargerSideGetsTheLeaseBeforeItsHeartbeatsAreOverdue`, `TestSmallerSideOfALargeSiteWaitsForASlowElection`, `TestReplyIsPendingUntilTheMemberSendsAnUpdate`.
`TestKnownIssueSplitDuringADownloadLeavesItsHoldersOnTheSmallerSide` shows what remains.
