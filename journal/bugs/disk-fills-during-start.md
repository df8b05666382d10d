# A start fails if the disk fills during it (open)

**Found by** a recorded history of five nodes, in which the disk filled 80 ms after `wisp run` had begun.

**How it showed.** `runc create` could not write its PID file.

**Cause.** An instance moves to memory only after a write failure that precedes the runtime. The runtime writes the PID file and its mount points to the disk.

**Fix.** Not attempted. The supervisor could report a failed creation, so that `useInstance` repeats the start in memory if the disk is full. The first attempt must not have consumed the input.

**Test.** `TestKnownIssueStartSurvivesADiskThatFillsDuringIt`.
