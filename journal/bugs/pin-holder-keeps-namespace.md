# A pin holder kept its mount namespace alive

**Found by** an independent tester (a model), testing robots.

**Symptom.** On a read-only disk, each job that ran `wisp mount` in a private mount namespace and exited left a `wisp-pin-holder` process and a mount.

**Cause.** The holder waited for the end of a mount that its own membership of the namespace kept alive.

**Fix.** It also exits when no process but pin holders is in the namespace, has a bind mount of the namespace, or sees the mount.

**Cost.** A holder scans `/proc` twice a second, up to the first user. A namespace that only a file descriptor keeps alive counts as ended,
so only processes with the same `/run` keep its image.

**Test.** `TestPinHoldersExitAfterTheLastProcessOfTheirNamespace`.
