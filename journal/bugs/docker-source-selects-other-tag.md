# A Docker source without a tag selected another tag

**Found by** an independent tester (a model) who followed leads from the code.

**Symptom.** Docker had only `app:old`, and `wisp push docker-daemon:app` published it.

**Cause.** `docker save app` exports all tags of the repository.

**Fix.** A name without a tag is resolved by `docker image inspect`, and the image is saved by its ID. Appending `:latest` would have broken image IDs. `wisp adopt` shares the code.

**Cost.** One more Docker command for such names.

**Test.** `TestDockerSourceWithoutTagIsLatestOrAnImageID`.
