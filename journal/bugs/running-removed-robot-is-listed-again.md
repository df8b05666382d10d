# A robot that is removed while it runs is listed again (open)

**Found by.** It was a known issue.

**How it showed.** The next session of its site listed the robot again. Once it was switched off, it blocked `rollout wait`.

**Cause.** A removed robot must be listed when it returns, and its report does not say whether it has been away.

**Fix.** None yet. Two rules in the registry were rejected by reading. Requiring an offline report first brings back
[returned-robot-stays-removed](returned-robot-stays-removed.md). Removing the robot again when it next goes offline would also drop a robot that
returned within five minutes, and retention could then delete its version. A fix needs each robot's process in reports and renewals, and a rule
for a removed leader, which must renew its token to get any update.

02eb031 did that, and was undone. It hid a robot that was still installing releases, and one that returned within ten minutes without a restart,
although a returning robot must be listed. The reproduction of [delayed-request-reverts-settings](delayed-request-reverts-settings.md) relies on that.

**Cost.** None.

**Test.** `TestKnownIssueNewSessionListsARemovedRobotThatKeptRunning`.
