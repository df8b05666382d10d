# A restore reverted a robot's repository patterns

Found by an independent tester (a model), in the part "operator".

**How it showed.** A robot was limited to one repository after the snapshot. After the restore it was unlimited again.

**Cause.** A renewal always preferred the stored patterns, so that an earlier certificate could not widen them.

**Fix.** The record and the certificate count the changes of a key's patterns, and after a loss of writes the later one wins. At
equal counts, as with earlier releases, a certificate can only narrow them.

**Cost.** A new field, and a subject attribute in the certificates of robots whose patterns have changed.

**Test.** `TestLatestPatternsOfARobotSurviveLostWrites`.
