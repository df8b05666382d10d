# Long commands outlasted their login

**Found by.** An independent model's review.

**How it showed.** A backup of over an hour failed with an expired token.

**Cause.** Only `push` and `rollout wait` renewed it.

**Fix.** Backups, archives, jobs and drains do too. An OCI client has only the password, and the renewal secret is deliberately separate from it, so that case stays open.

**Cost.** One more request for such a command with a login.

**Test.** `TestLongCommandsRenewTheirToken`.
