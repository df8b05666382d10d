# A revocation spared a disk that was removed before its replacement

**Found by** an independent tester (a model), whose part was a single robot.

**Symptom.** After `robot remove`, a new disk at another site, and a rename or another network adapter, `robot revoke` left the earlier disk able to register and download.

**Cause.** [An earlier fix](revocation-spares-earlier-disk.md) linked only the enrollments that a new disk displaced. A removed one matched only by its store location, which the rename changed.

**Fix.** A new disk's enrollment also links the removed enrollments with its store location, in the same transaction.

**Cost.** One more write in such an enrollment. A disk that was replaced together with an adapter has another store location from the start and gets no link, so it must be revoked by its own name.

**Test.** `TestRevocationCoversDisksThatWereRemovedBeforeTheirReplacement`.
