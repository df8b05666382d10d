# A podman manifest list lost its platforms

**Found by** an independent tester (a model) of clients.

**Symptom.** `wisp push containers-storage:LIST` succeeded with only the build machine's platform.

**Cause.** `podman save` resolves a list to this machine's image.

**Fix.** A list is exported with `podman manifest push --all` to a `dir:`. An OCI archive would convert the configs of Docker images, and so change the version digest.

**Cost.** The export is a directory in `$TMPDIR`, which remains only if the process is killed while podman writes it.

**Test.** `TestRuntimeSourceHasAllItsPlatforms`.
