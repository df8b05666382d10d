# A load that Docker 29 could not unpack counted as imported

**Found by** a developer (a model), reading Docker's source. It was not reproduced with Docker.

**Symptom.** A version would become ready although Docker had not unpacked it, as on a full disk.

**Cause.** With the containerd store, Docker 29 reports that failure as a line of ordinary output.

**Fix.** That line fails the import, which is then retried.

**Cost.** None.

**Test.** `TestLoadFailsIfDockerCannotUnpackTheImage`.
