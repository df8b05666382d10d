# containerd kept the former platform of a version

**Found by** a developer (a model), by reading.

**Symptom.** After a change of `--platform`, containerd still started the former platform's image.

**Cause.** Records and mounts were compared by their version alone.

**Fix.** Both also have the manifest's digest.

**Cost.** Each record of release 2 is rewritten once.

**Test.** `TestContainerdFollowsAnotherPlatformOfTheSameVersion`.
