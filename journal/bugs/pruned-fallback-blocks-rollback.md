# A pruned fallback blocked the rollback

**Found by** an independent tester (a model), testing clients.

**Symptom.** A hook pruned Docker's images, and the new version used up the space beyond `--min-free`. The rollback waited for 8 KiB.

**Cause.** The agent restored only ready and active images, and every import respected `--min-free`.

**Fix.** It restores the fallback too, and a rollback's import may use the reserve.

**Cost.** None.

**Test.** `TestImportsSurviveTheLossOfTheirHoldingTags`.
