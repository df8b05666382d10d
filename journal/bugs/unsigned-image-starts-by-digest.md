# An unsigned image started by its digest

**Found by.** An independent model's test.

**How it showed.** `wisp export app@DIGEST` succeeded while `app:stable` was refused as unsigned, if the key was in an `[[agent.reference]]` or the signature was for another repository.

**Cause.** A digest reference lost its repository, and a second signature rule accepted any version without agent keys, or a signature for any repository.

**Fix.** `store/start.go` has one rule. A repository with keys needs its own signature. That alone would let an invented repository name avoid a reference's keys, so a name
without keys, and the snapshotter, which has no name, need a repository that holds the version to allow it. Each held image now records its repositories.

**Cost.** `OTHER@DIGEST` no longer starts with the signature for `app`. Without agent keys, an old image that an earlier release stored, and that no reference lists, has no known repository.

**Test.** `TestDigestReferenceNeedsASignatureForItsRepository`, `TestEveryStartMakesTheSameDecision`.
