# A follower filled its disk with segments

**Found by** an independent tester (a model), part: sites.

**How it showed.** A robot with 40 MB and `--min-free 30MB` filled its filesystem with the download of a tag that it did not follow.

**Cause.** Every robot copied the segments of every plan until a write failed.

**Fix.** Replication checks the store's limits and reservations before each request, and announces a shortage like a failed write, so the leader does
not wait. A robot whose own update lacks space deletes the plans that it only replicates. One that has space for the files but not for the segments
too copies the files once a peer has them.

**Cost.** One `statfs` for each request to a peer. Robots without space are no holders.

**Tests.** `TestFollowersReplicateOnlyWhatFits`.
