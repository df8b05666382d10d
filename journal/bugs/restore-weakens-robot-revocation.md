# `robot revoke` was incomplete during and after a restore

**Found by.** An independent tester (a model), in the part "rollouts".

**How it showed.** The tester read two cases in the code, and tests reproduced them. During a restore, the command succeeded without revoking a
token. After one, it kept the site's tokens if the snapshot had a revoked predecessor with the robot's name.

**Cause.** A restore writes tokens last. The predecessor's record said that the site's tokens had been revoked.

**Fix.** An unfinished restore refuses the command. The first revocation of a listed name after each loss of writes revokes the site's tokens.

**Cost.** Repeating an old revocation after a restore needs a new site token.

**Test.** `TestUnfinishedRestoreRefusesRobotRevocation`, `TestRevocationOfLostReplacementRevokesSiteTokensOnce`.
