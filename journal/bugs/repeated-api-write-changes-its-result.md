# A repeated write changed its result

**Found by.** An independent model's test.

**How it showed.** With the same key, a refused rollout started, a committed pin got 404, and an activation change returned another command's policy.

**Cause.** Sites and robots were checked before the recorded result was read, and the policy was read again after its write.

**Fix.** Such a refusal is recorded, or replaced by the recorded result. The response has the recorded policy.

**Cost.** One write for each such refusal. A signature or token that was refused during an upgrade can still succeed at a repetition after it.

**Test.** `TestRefusedRolloutChangeIsRefusedAtItsRepetition`.
