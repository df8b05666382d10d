# `wisp wipe` deleted a mounted image

**Found by** an independent tester (a model), testing the fixes of robots.

**Symptom.** A wipe with its own `/run`, as in the agent's container, emptied a mount that had been made on a full or read-only disk.

**Cause.** Unlike a collection, it looked only at the instance directories that it could see.

**Fix.** It also refuses if the store has a marker of an instance, or if a mount table or loop device names the store. Neither test needs the state file.

**Cost.** A marker whose private `/run` has vanished without `wisp unmount` blocks a wipe until the next boot.

**Test.** `TestWipeRefusesAMountOfAnotherRunDirectory`.
