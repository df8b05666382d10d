# Tokens were valid before a restore had finished

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** A restore was killed during its last steps. 118 of 300 tokens were accepted.

**Cause.** Tokens are written in several steps, and authentication did not check the restore.

**Fix.** While a restore is active, a token whose record is newer than the restore's start is refused. Nodes mirror the restore table for
that.

**Cost.** A token that is created during a restore is valid only after it.

**Test.** `TestRestoredTokenIsRefusedUntilTheLastStep`.
