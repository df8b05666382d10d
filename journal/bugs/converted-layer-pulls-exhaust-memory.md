# Pulls of converted layers exhausted a node's memory

**Found by** an independent tester (a model) of clients.

**Symptom.** Each slow download of a converted layer held 35 MB, and 140 took a node above 4 GiB.

**Cause.** Each reader kept up to nine rebuilt segments, and nothing limited the readers.

**Fix.** A reader keeps only its current segment, and reads ahead from one budget of 256 MiB for the process. At most 192 downloads of large blobs run on a node, converted or not.

**Cost.** Beyond about eight downloads, each rebuilds fewer segments in parallel. Downloads beyond the limit wait.

**Test.** `TestIdleReadersShareOneReadAheadBudget`, `TestOnlyLargeDownloadsBeyondTheLimitWait`.
