# A killed podman kept two copies of an import

**Found by** an independent tester (a model), testing one robot with its container runtimes.

**Symptom.** podman was killed while it loaded 200 MB. It left 400 MB in `/var/tmp`, and the update then stalled for space.

**Cause.** podman does not remove those files at its next start, and the agent freed only layers.

**Fix.** The agent records the random salt of a layer until its image is recorded. The next import removes those of podman's temporary files whose first blocks have that salt.
The periodic cleanup does so too, because no import follows if the version is withdrawn. Another tester found that it missed the copy in `oci*` (killed-podman-leaves-oci-copy).
Removing files by name or age could break another load. So did the first version, which matched every layer of the agent: a second tester (a model) saw it fail a user's `podman load` of a saved image (podman-import-deletes-other-load).

**Cost.** One more write of the importer's state, with an optional field, for each import into podman. Copies from release 2, or in another `TMPDIR`, stay.

**Test.** `TestImportRemovesTheTemporaryFilesOfAKilledPodman`.
