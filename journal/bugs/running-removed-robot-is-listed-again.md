# A robot that was removed while it ran was listed again

**Found by.** It was a known issue.

**How it showed.** The next session of its site listed the robot again. Once it was switched off, it blocked `rollout wait`.

**Cause.** A removed robot must be listed when it returns, and its report did not say whether it had been away.

**Fix.** Reports and renewals name the agent's process, and a removal records the one that is online. Its reports list the robot again only after an absence of
ten minutes. Its renewal enables its token but keeps it removed, because it may have to lead its site.

Two rules without that field were rejected. Requiring an offline report first brings back [returned-robot-stays-removed](returned-robot-stays-removed.md).
Removing the robot again when it next goes offline would also drop a robot that restarted within five minutes.

**Cost.** Four optional fields; 5 bytes for each robot in a session's first report; the key and version again after a restart. A robot that is shown as online
at its removal, and returns without a restart within ten minutes or after another has taken its name, is listed only at its next restart. With an agent, leader
or node of release 2, the robot is listed again as before.

**Test.** `TestRemovedRobotStaysUnlistedUntilItsAgentRestarts` and `TestRunningRemovedRobotStaysUnlistedBesideItsReplacement`, with real agents;
`TestRemovedRobotIsListedOnlyAfterARestartOrAnAbsence`.
