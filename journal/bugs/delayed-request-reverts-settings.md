# Delayed requests reverted uplink settings, schedules and robots

Found by an independent tester (a model), in the part "leads".

**How it showed.** A proxy delayed one request by seconds. It then undid a later `uplink pause`, `uplink set`, `gc schedule`,
`cluster drain --cancel` or the return of a removed robot.

**Cause.** That of [paused-node-reverts-retention](paused-node-reverts-retention.md).

**Fix.** The same, for all 13 routes that wrote without an ID.

**Cost.** See there.

**Test.** `TestDelayedDuplicateOfEveryWriteHasNoEffect`.
