# A revocation spared a disk that was removed before its replacement

**Found by** an independent tester (a model), whose part was a single robot.

**Symptom.** After `robot remove`, a new disk at another site, and a rename or another network adapter, `robot revoke` left the earlier disk able to register and download.

**Cause.** [An earlier fix](revocation-spares-earlier-disk.md) linked only the enrollments that a new disk displaced. A removed one matched only by its store location, which the rename changed.

**Fix.** A new disk's enrollment also links the removed enrollments with its store location, in the same transaction. So does an enrollment or renewal that leaves a store location, because a node of release 2 links nothing. An enrollment that takes a removed robot's name records that in a second field, which covers a disk that was replaced together with an adapter. Only revocations [at the same site](revoked-spare-locks-out-repaired-robot.md) follow that field: to a rollout, two machines with one name are two robots.

**Cost.** One more write in such an enrollment. One more key in a displaced record.

**Closed** by [hardware IDs](../robot-identity.md). It had been called not fixable, for this reason: A replacement with another key, store location and site shares at most a name with the removed robot, and unrelated sites use the same names. Following the name would revoke their robots for good. A node of release 2 that also handles the rename overwrites the only common value.

**Test.** `TestRevocationCoversDisksThatWereRemovedBeforeTheirReplacement`, `TestRevocationCoversDisksThatWereReplacedWithAnAdapter`, `TestRevocationCoversDisksThatTheirReplacementDidNotLink`, `TestRevocationCoversADiskWithAnotherSiteAndAdapter`.
