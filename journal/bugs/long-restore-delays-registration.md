# Robots registered late after a long restore

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** After a restore of 10 minutes, 5 of 12 sites stayed unlisted for minutes, and `rollout wait` succeeded without them.

**Cause.** Refused renewals grew a backoff of up to an hour, which nothing interrupted.

**Fix.** A refused session or a new counter floor shortens the wait to 30 s.

**Cost.** A robot whose sessions are refused sends up to two renewals a minute.

**Test.** `TestRefusedSessionShortensTheRenewalBackoff`.
