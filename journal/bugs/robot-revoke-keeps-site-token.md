# `robot revoke` left the site token valid

Found by an independent tester (a model), in the part "operator".

**How it showed.** After `token revoke` of a stolen robot's token, `robot revoke` exited 0 and revoked nothing. The site token on
that disk still enrolled robots.

**Cause.** A robot without a valid token was taken as proof that `robot revoke` had run.

**Fix.** The last transaction of `robot revoke` marks the robot's token. Comparing the revisions of the site tokens with that of
the revocation would need no field, but a restore reorders revisions. An enrollment also refuses a key whose revocation commits
during the request.

**Cost.** A new field. For a robot that an earlier release has revoked, one more `robot revoke` revokes the site's current tokens,
and lists them.

**Test.** `TestRobotRevocationRevokesSiteTokensOnceEvenIfRobotTokenIsRevoked`.
