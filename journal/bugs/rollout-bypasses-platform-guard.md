# A rollout dropped the followers' platform

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A build without the robots' platform was released with `rollout start` and `expand`, and every robot stalled.

**Cause.** Rollout changes did not call the platform guard.

**Fix.** `start`, `expand`, `rollback` and `pin` call it, `pin` only for its sites. `--force` overrides it.

**Cost.** A script that drops a platform on purpose needs `--force`.

**Test.** `TestRolloutGivesRobotsOnlyVersionsThatTheyCanRun`.
