# A pin holder kept its caller's lock

**Found by** an independent tester (a model), testing robots.

**Symptom.** On a read-only disk, a script that ran `wisp mount` under `flock 9` never got its lock again.

**Cause.** `wisp-pin-holder` inherited every descriptor without `FD_CLOEXEC`.

**Fix.** `wisp mount` sets that flag on all descriptors above 2 before it starts the holder. It costs nothing.

**Test.** `TestPinHolderInheritsNoLock`.
