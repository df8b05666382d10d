# A second candidate repeated its download while the canary was off

**Found by** an independent test of rollouts.

**Symptom.** After a rolled-back or paused candidate, completing a rollout without the canary stalled the site for the holder timeout, and then downloaded 8 MB again.

**Cause.** The other robots kept a finished plan only while an override named its manifest. The next plan omitted what the canary held, which was then the only copy.

**Fix.** A robot lists the candidates of its followed tags in a file, and keeps the plans of the latest 8 until it has another version of that tag. Without the canary they are claims, like cancelled plans.
Copying the candidate's files to a second robot was not built: it needs their decoded size on a robot that may never run them.

The test found a second cause. A leader counted the downloads of its first seconds as possible repetitions for its whole epoch, so after two of them even a recipe waited for an absent holder. A later departure now ends that.

**Cost.** Those plans occupy the disk until the next release. A shortage, `--min-free` and `wisp prune --downloads` delete them.

**Test.** `TestRolloutAfterARolledBackCandidateCompletesWithoutADownloadWhileTheCanaryIsOff`.
