# A job stayed on a failed node

**Found by.** An independent model's test.

**How it showed.** With one node's pack index failed, a third of all `wisp gc` and `wisp fsck` commands failed after 20 s.

**Cause.** A job's failure arrives in a successful response, so the client kept its connection, and restarted the job there.

**Fix.** The client treats it as the failure of a call, and dials another node. A node that is not ready starts no scheduled collection, and another repeats one that it has begun.

**Cost.** A job that fails on every node makes the client reconnect for each attempt.

**Test.** `TestFailedJobRestartsOnAnotherNode`.
