# A pull ended the wait for the holders of a followed image

**Found by** an independent tester (a model), by reading the code.

**Symptom.** After a pull of another tag, the next update would not have waited for the absent robots with the previous version.

**Cause.** Any finished download took the series from all other records, even if only a transient robot held it.

**Fix.** A followed tag's image stays in its series until that tag moves, and a transient pull changes nothing.

**Cost.** One record in the lease for each followed tag.

**Test.** `TestPullKeepsTheFollowedImageInItsSeries`.
