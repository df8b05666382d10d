# On a full disk, podman restarted the rejected image

**Found by** an independent tester (a model), testing robots.

**Symptom.** A rollback's hook started the rejected version, and the tag stayed wrong after space was freed.

**Cause.** Docker and podman keep a tag change in memory when they cannot store it. The retry saw the tag in the engine's list and did nothing.

**Fix.** After a failed change, and after each start of the agent, adding and removing a temporary tag makes the engine store all tags. Repeating the change would not,
because Docker skips a tag that it already has. The hook waits for that. Four reserve files on the engine's filesystem supply the space, one for each attempt.

**Cost.** 2 MiB for each engine. A program that takes all freed space at once still delays the rollback until there is space; `wisp status` says why.

**Test.** `TestRollbackOnAFullDiskSucceedsOnlyWithAStoredTag`.
