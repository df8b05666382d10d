# One malformed file made an image impossible to pull

**Found by** an independent tester (a model), part: content.

**How it showed.** An image had a small `.npz` file that lacked a few bytes, as after a conversion of line endings. Every pull failed without end, with
`bytes.Reader.ReadAt: negative offset`.

**Cause.** `archive/zip` computed a negative offset for a member, and the search for tensors read there. The planner took that read error for a failure of
the storage, and canceled the job so as not to cache a worse encoding. More generally, only time and memory made a job fall back to a simpler encoder.

**Fix.** A read before the start of an object ends like one after its end, for every parser. Any other error that is not due to the storage, the request
or resources, and any panic, lowers the job's tier, down to zstd without bases. The goroutines that search for bases pass a panic to the job, where they used
to end the node, and those of `parallel.RunTasks` also catch a fault on a mapped file.

**Cost.** None for valid content.

**Tests.** `TestArchiveWithMissingBytesIsNoStorageFailure`, `TestEncoderDefectLowersTheTier`.
