# A containerd source could not have several platforms

**Found by** an independent tester (a model) of clients.

**Symptom.** `wisp push containerd:REFERENCE` of an index failed with an absent archive member.

**Cause.** `ctr images export` writes the whole index, but only this machine's blobs.

**Fix.** The export uses `--all-platforms`. If containerd lacks a blob, as after a plain pull, the complete platforms are exported, and the others are skipped with a warning.

**Cost.** In that case each complete platform is read twice.

**Test.** `TestRuntimeSourceHasAllItsPlatforms`.
