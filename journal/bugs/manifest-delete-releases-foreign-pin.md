# A deletion released another repository's pin

**Found by** an independent tester (a model) of request histories.

**Symptom.** A manifest was deleted from `staging` while it awaited its index in `app`. A collection removed it, and the index was refused.

**Cause.** Pins were one counter for all repositories, which every deletion and new manifest decremented.

**Fix.** The record also counts pins by repository, and a request releases only those of its own. Running pushes to a tag and exports have a separate count.

**Cost.** One new field. Older nodes keep the old behavior until they are upgraded, and their pins last the whole 24 hours.

**Test.** `TestManifestsStayUntilTheirIndexArrives`.
