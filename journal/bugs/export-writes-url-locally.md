# An export to a URL wrote a local directory

**Found by** an independent tester (a model), testing the commands.

**Symptom.** `wisp export REF s3://bucket/x` succeeded, and wrote `./s3:/bucket/x`.

**Cause.** It lacked the check that backups and archives have.

**Fix.** It has that check.

**Cost.** None.

**Test.** `TestExportRefusesAURL`.
