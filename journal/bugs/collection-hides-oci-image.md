# A collection hid a tagged image

**Found by** an independent tester (a model) of clients.

**Symptom.** While a pack of a tagged image was condemned, `HEAD` of its manifest and layers was 404 for push tokens. After an interrupted collection that lasted until the next one.

**Cause.** The check for damage used `FindMissing`, which means "write it again" and includes condemned and unreachable packs.

**Fix.** `CheckReadable` accepts condemned packs, and reads what no node confirms. Only a loss gives 404. The commit of a manifest still copies objects out of condemned packs.

**Cost.** None.

**Test.** `TestImageInCondemnedPacksIsPresent`.
