# containerd kept a rejected member while another image was damaged

**Found by** an independent tester (a model), testing robots.

**Symptom.** After a rollback, the members' names started two releases for as long as an unrelated manifest was damaged.

**Cause.** An error of any reference skipped the whole cleanup. Docker and podman kept every import for the same reason.

**Fix.** The cleanup always runs. It keeps the names that a damaged image may have, and the records of a release whose successor is not registered yet.

**Cost.** None.

**Test.** `TestDamagedManifestKeepsOnlyItsOwnNames`.
