# A signature after the promotion reached no robot

**Found by.** An independent model's test.

**How it showed.** `wisp signature add staging/app:v2` with a statement for production succeeded, and the robots kept waiting.

**Cause.** It wrote only the record of the argument's repository.

**Fix.** The same transaction writes the statement's repository, if that has the version and the token allows it. For another token it does not, because a refusal would reveal the version.

**Cost.** One more read.

**Test.** `TestSignatureAddedToABuildAfterItsPromotionReachesThatRepository`.
