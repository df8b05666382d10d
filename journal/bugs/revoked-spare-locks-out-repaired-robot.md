# Revoking a moved spare revoked a robot of its former site

**Found by.** An independent tester (a model), whose part was the fixes to the registry.

**How it showed.** A spare ran under the name of a robot that was removed for a repair. It moved to another site and was revoked there, and the
repaired robot could not return.

**Cause.** [An earlier fix](revocation-spares-removed-disk.md) followed every name that a robot had taken, at all sites.

**Fix.** A revocation follows names only at its own site. Links by store location still cross sites.

**Cost.** A spare sends the same requests as the robot itself with a new disk and adapter, so no rule is right for both. At one site, the revocation
of a renamed spare covers the removed robot, as it does without the rename. After a move, a revocation misses a disk that was replaced with its adapter.

**Test.** `TestRevocationOmitsAFormerNamesakeAtAnotherSite`.
