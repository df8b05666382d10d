# A rollout inherited the previous candidate's failures

**Found by.** It was a known issue.

**How it showed.** A rollout that a node of release 2 started paused before its own failures exceeded `--max-failures`.

**Cause.** That node keeps the list of failed robots, which is an unknown field to it, while it replaces the candidate.

**Fix.** The list is stored with the sequence of its candidate's release, which release 2 advances too. Reading a tag drops a list with another sequence.

**Cost.** One optional field. If release 2 starts the same candidate again, the failures of that candidate still count.

**Test.** `TestRolloutOfRelease2InheritsNoFailures`.
