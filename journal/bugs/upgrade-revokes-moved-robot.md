# An upgrade revoked a moved robot

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** A robot whose stale entry at its former site was revoked under release 1 exited at its next enrollment.

**Cause.** Release 1 revoked a key for one site, and release 2 applied that to all.

**Fix.** A revoked token affects only its own site if the key's latest enrollment has a later token that is not revoked. `robot revoke` revokes every token of a key, so it still covers all sites.

**Cost.** None.

**Test.** `TestRevokedEnrollmentAtAFormerSiteAffectsOnlyThatSite`.
