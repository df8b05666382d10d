# A killed podman kept two copies of an import

**Found by** an independent tester (a model), testing one robot with its container runtimes.

**Symptom.** podman was killed while it loaded 200 MB. It left 400 MB in `/var/tmp`, and the update then stalled for space.

**Cause.** podman does not remove those files at its next start, and the agent freed only layers.

**Fix.** The salt of a layer starts with a digest of the engine's socket path. Before an import, the agent removes those of podman's temporary files whose first blocks have that text.
Removing files by name or age could break another load.

**Cost.** One listing of `/var/tmp` for each import into podman. Copies from release 2, or in another `TMPDIR`, stay.

**Test.** `TestImportRemovesTheTemporaryFilesOfAKilledPodman`.
