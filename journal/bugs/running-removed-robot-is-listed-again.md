# A robot that was removed while it ran was listed again

**Found by.** It was a known issue.

**How it showed.** The next session of its site listed the robot again. Once it was switched off, it blocked `rollout wait`.

**Cause.** A removed robot must be listed when it returns, and its report does not say whether it has been away.

**Fix.** `robot remove` refuses a robot that its site's leader reaches. The fleet's status cannot decide that: it shows a stopped follower as online for five minutes,
so every script that stops a robot and removes it would have failed. The registry therefore probes the leader, which agents of release 3 answer too, and the command repeats
that for 45 s, because a leader notices a loss of power only after 15 to 30 s. A robot that no leader reaches counts as gone, and is listed again if it reports later.

Two other rules were rejected by reading. Requiring an offline report first brings back
[returned-robot-stays-removed](returned-robot-stays-removed.md). Removing the robot again when it next goes offline would also drop a robot that
returned within five minutes, and retention could then delete its version.

02eb031 put each robot's process into reports and renewals, and was undone. It hid a robot that was still installing releases, and one that returned within ten minutes without a restart,
although a returning robot must be listed.

**Cost.** One round trip to the site, or 8 s if its leader is silent. A script that removes a robot before it switches it off needs `--force`, which behaves as release 3 did.

**Test.** `TestRobotIsRemovedOnlyOnceItHasStopped`.
