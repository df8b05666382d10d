# Two nodes with slow disks superseded each other's recoveries

**Found by** a developer (a model), who ran the tests of `force-quorum` with 150 ms added to each sync, on saturated CPUs.

**How it showed.** Five restarted nodes had no quorum after two minutes. Two of them started a generation in turn, every few seconds.

**Cause.** A node gives no report while it stages a generation. After 2 s, another one counted it as down, and fenced with the four remaining reports. It was then silent for equally long.

**Fix.** After another node's fence, a node waits for all reports for twice the time that it has spent on staging since it last served, and for at most 30 s.
That changes only when a recovery is tried, which the models leave arbitrary.

**Cost.** That wait, if a node's own generation was superseded and another node is down.

**Test.** `TestSupersededNodeWaitsForANodeThatStagesAGeneration`.
