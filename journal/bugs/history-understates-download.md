# `tag history` understated a download

Found by an independent tester (a model), in the part "rollouts".

**How it showed.** A fixed build replaced a canary. The history showed 74 B, although most sites paid 3 MB.

**Cause.** The replaced candidate was taken as the base.

**Fix.** The base is the tag's version, also for a push that ends a rollout. The lookup of a tag's preceding event also missed one
with a rollout, which takes two sequences.

**Cost.** None.

**Test.** `TestHistoryMeasuresTheSuccessorOfACandidateAgainstTheTagVersion`.
