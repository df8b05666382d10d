# The retry of a committed push was refused

Found by an independent tester (a model), in the part "leads".

**How it showed.** A commit's response was lost, and the tag got another platform before the retry. The push failed and advised
`--force`.

**Cause.** The platform guard ran before the request ID was looked up.

**Fix.** It runs within the write: see [refused-tag-move-commits-later](refused-tag-move-commits-later.md).

**Cost.** A push that the guard refuses has its objects checked first.

**Test.** `TestPlatformGuardGivesARepeatedPushItsFirstResult`.
