# The next push ended a withdrawal

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** A rollback and a failing fix arrived during one update lock, and the robot started the withdrawn canary again.

**Cause.** [The first fix](rollback-reactivates-withdrawn-version.md) treated a withdrawal as an event. The registry cleared the list at the next release, and the robot applied it only at an activation, by making the activated image its fallback, whether or not that had ever passed.

**Fix.** A withdrawal is state. A version stays in the site's list until the site gets it again. The robot remembers the last five images that passed, and whenever a record, an image or a result arrives, its fallback becomes the latest of them that is complete and not withdrawn. A withdrawn fallback is never selected. The registry also withdraws the versions that a `tag set` or pin skips, and the candidates that the withdrawn one had replaced.

**Cost.** Up to 107 bytes in every record of a tag that has had rollbacks: the list has the latest eight versions. A robot that holds no image that passed, except withdrawn ones, keeps a failing image and repeats its steps. Protecting a second fallback from collection would cost disk space at every update.

**Test.** `TestActivationInvariantsHoldForRandomHistories`, which checks the state machine over seeded histories of releases, withdrawals, downloads, collections, locks and failures; `TestRecordListsTheVersionsWithdrawnFromItsSite`.
