# A restore rolled the canaries back

**Found by** an independent model's test of the hold of a restore.

**How it showed.** After the confirmation of a snapshot with running stages, every robot that ran the candidate restarted on the tag's version.

**Cause.** The stages were paused during the hold, before any robot had reported. A pause ignored outdated reports, so it left the candidate to nobody, and nothing revised that.

**Fix.** A pause uses each robot's latest known report, which covers a forced quorum and an offline robot. That alone misses a robot that activated the candidate after the snapshot,
or left it. So each review and the confirmation decide the pause anew from the present reports. No robot has received the earlier decision.

**Cost.** A review scans the tags, and adds a pause to a tag's history if the reports have changed it. A robot that has not reported by the confirmation is judged by the snapshot.

**Test.** `TestPauseAfterARestoreLeavesTheCandidateToTheRobotsThatRunIt`.
