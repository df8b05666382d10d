# Concurrent checks reverted a good build

**Found by** an independent model's test of the fix of other-reference-blocks-soak.

**How it showed.** Two references shared a health check that needs an exclusive device. Its two runs collided, and the robot reverted a good build.

**Cause.** That fix ran the repeated checks of different references concurrently, which release 4 never did.

**Fix.** The checks run one at a time again. A stalled stage is safer than a wrong rollback, so other-reference-blocks-soak is open again.

**Test.** `TestRepeatedChecksOfTwoReferencesDoNotOverlap`.
