# A robot that the snapshot lacked could not be revoked

Found by an independent tester (a model), in the part "operator".

**How it showed.** A robot enrolled after the snapshot and was off during the restore. `robot revoke` did not find it, and it
later registered with its certificate.

**Cause.** A revocation needed the robot's key, which the registry had lost.

**Fix.** After a loss of writes, the command also records the name. A key that registers by certificate under that name is
revoked. For an unknown name the command still fails and says so, because a misspelled name must not look like a revocation.

**Cost.** A new table, which nodes of release 2 ignore. A replacement that took the name after the snapshot and has not yet
returned is revoked too, and must enroll with a new key.

**Test.** `TestRobotWithLostEnrollmentCanBeRevokedByName`.
