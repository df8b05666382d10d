# A plan's ID granted deltas against hidden bases

**Found by** an independent tester (a model) of known issues.

**Symptom.** A token of `shared/*` named the plan of a token that may also read `other/*`, and downloaded a delta against a file of `other/model`.

**Cause.** Only the plan's target was checked.

**Fix.** The bases are checked too. That alone would end a download when retention deletes its base, and would refuse described bases. So a node that gives a plan
to a limited token adds the repositories that had the bases to the plan's record, and any token that covers them may read the plan. Patterns inside the plan
were rejected: they would change its ID with a site's tokens, and defeat precomputation.

**Cost.** One metadata write for each plan and set of repositories, in a new field that older nodes ignore. [Plans that began on an older node](upgrade-restarts-limited-download.md) have no such record.

**Test.** `TestLimitedTokenCannotTellHiddenContentFromAbsentContent`, `TestLimitedTokenFinishesPlanWhoseBaseNoVersionHas`.
