# An interrupted `wisp gc` still deleted versions

**Found by** an independent model's test.

**How it showed.** Ctrl-C in the first second ended the command, but its job ran afterwards.

**Cause.** The command released a job only after the response to its start, which names the node and takes up to a second.

**Fix.** A node releases a job whose start requests all ended without a response. That misses a response in flight, and a proxy that
keeps its request open, so an interrupted command also releases the job's ID on all nodes.

**Cost.** An interrupted command may take 2 s longer to exit while the registry is unreachable.

**Test.** `TestJobEndsWithItsLastUnansweredStartRequest` and `TestJobIsReleasedWithoutItsNode`.
