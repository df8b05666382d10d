# A pull returned an outdated refusal

**Found by** an independent tester (a model), part: sites.

**How it showed.** A version was deleted and pushed again. For up to 10 minutes, `wisp pull` resolved the tag and then said "not found".

**Cause.** The pull returned the leader's stall, which lasted for its backoff.

**Fix.** Each request has an ID, which a queued pull renews. The leader retries for an ID that it has not answered (see
[deleted-source-blocks-promoted-tag](deleted-source-blocks-promoted-tag.md)), and a pull accepts only a refusal that names its ID. A new tag record
renews a follower's request.

A pull also returned the last local failure of a follower, such as a lack of disk space that had since been freed. It starts a new attempt instead.

**Cost.** That of the linked fix. A leader of release 2 still returns its earlier refusal.

**Tests.** `TestRefusalAppliesOnlyToItsOwnRequest`, `TestUpdateWaitsUntilItsSegmentsAndFilesFitTogether`.
