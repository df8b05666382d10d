# A rejected member kept another reference's name

**Found by** an independent tester (a model), testing robots.

**Symptom.** A release added a member with the name of a followed reference, and was rolled back. The name still started the rejected release.

**Cause.** The image that lost the name was removed from the engine as obsolete, and the rollback left a tag alone if its new owner had no import.

**Fix.** Displaced images stay in Docker, podman and containerd, and get the name back before the hook runs. If the owner has no import, the rejected tag is removed.

**Cost.** A displaced image keeps its space in the engine.

**Test.** `TestRollbackReturnsADisplacedNameWithoutAnImport`, `TestRejectedMemberLosesANameWhoseOwnerIsNotImported`.
