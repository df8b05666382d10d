# A push token could override activation windows

**Found by** an independent model's test.

**How it showed.** `rollout rollback --ignore-window` with a push token restarted robots outside an admin's window.

**Cause.** Only pins were limited to admins.

**Fix.** The flag needs an admin token.

**Cost.** A CI job that used it needs an admin.

**Test.** `TestOnlyAnAdminCanIgnoreActivationWindows`.
