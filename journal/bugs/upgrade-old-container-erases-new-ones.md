# A container of release 1 erased later containers' writes

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** A container of release 1 ran through the upgrade. When it stopped, running containers and mounts of the current release lost their writable layers.

**Cause.** At its exit, release 1 deletes every entry of `instances/` that has no locked file in `store/pins/`. Release 2 used that directory without such files.

**Fix.** Instances are in `instances.v2/`. That alone would hide them from an agent or `wisp prune` of release 2, which would collect their images,
so each has a symlink in `instances/`. Release 1 deletes only the link. It would also delete the container whose `config.json` it finds through
the link, so that file is in a subdirectory.

**Cost.** One symlink for each start. Containers that a binary of release 2 starts remain exposed to release 1; no later binary can change those two.

**Test.** `TestCleanupOfRelease1LeavesLaterInstances`, with the binary of release 1.
