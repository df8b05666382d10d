# A rebuilt state lacked the conditions of an activation

**Found by.** An independent model's test.

**How it showed.** After damage to both state files, a running agent ignored its activation check and manual activation, or never stored its policy again.

**Cause.** The agent wrote its settings once.

**Fix.** Its `Store` keeps each setting, and applies all at every read and write, as it did for keys and directories.

**Cost.** None.

**Test.** `TestRebuiltStateKeepsTheActivationCheck`.
