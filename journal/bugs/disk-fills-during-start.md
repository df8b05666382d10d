# A start failed if the disk filled during it

**Found by** a recorded history of five nodes, in which the disk filled 80 ms after `wisp run` had begun.

**How it showed.** `runc create` could not write its PID file.

**Cause.** An instance moved to memory only after a write failure that preceded the runtime. The runtime writes the PID file and its mount points to the disk.

**Fix.** The supervisor reports through a pipe that it is about to call the runtime's `start`. Without that report the program has not run, and the start is repeated in memory if the runtime
printed a write error or the disk is now full. Input and signals are passed on only after the report, so the second attempt gets them.
Other failures are not repeated: an application should not get a writable layer in memory because a hook failed once.

**Cost.** The first attempt's error stays in the output, and the runtime's hooks can run twice.

**Tests.** `TestStartSurvivesADiskThatFillsDuringIt`, `TestOtherFailuresDoNotRepeatAStart`.
