# A health check's container outlived it under Docker's containerd store

**Found by** an independent tester (a model), testing one robot with its container runtimes.

**Symptom.** With the `wisp` snapshotter below Docker, the hanging `docker run` of a rejected version kept running.

**Cause.** Docker leaves the image name in containerd's container record empty, so no container matched the check's arguments.

**Fix.** For such a container, the agent follows the snapshot with its ID to the image snapshot, and uses the names of that image's records.

**Cost.** A few calls to containerd for each container when a hook ends with a `run` client.

**Test.** `TestContainerWithoutAnImageNameIsFoundByItsSnapshot`.
