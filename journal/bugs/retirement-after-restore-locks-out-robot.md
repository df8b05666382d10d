# A key retirement after a restore locks out a robot that the snapshot lacks (open)

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** A robot enrolled after the snapshot, and was off from the restore until after `keys retire`. It was refused until it got a new site token.

**Cause.** The only evidence of its enrollment is a certificate of the retired CA.

**Fix.** None is possible: whoever has the retired keys can make the same certificate, and a retirement must exclude them.

**Test.** `TestKnownIssueRetirementLocksOutARobotThatTheSnapshotLacks`.
