# A full disk kept a corrupt map published

**Found by.** An independent model's test.

**How it showed.** The agent found a wrong bit in a published copy, and had no space for another. `current` kept naming it, and every status was healthy.

**Cause.** The only repair was a second whole copy, whose failure was only logged.

**Fix.** Without space, the agent removes the symlink, deletes the damaged and the replaced copies, and writes again. If any repair fails, the symlink stays absent, and the failure is reported like a
runtime's. A read error alone removes nothing. `wisp verify` covers the directories, with or without an agent. Replacing single files was rejected: `current` would name an incomplete tree.

**Cost.** On a full disk, `current` is absent during the copy, and for longer if an application holds the damaged files or takes the space. On a read-only disk the damage is only reported.

**Test.** `TestDamagedTreeIsReplacedOrRemovedOnAFullDisk`.
