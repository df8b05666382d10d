# A version that was pinned for over 100 builds counted as one that the tag never named

**Found by** an independent tester (a model), whose part was the cluster.

**Symptom.** After the unpin, a rollback of the newest build withdrew that version too, so the robots stayed on a failing build. Pinning it again did not withdraw the bad build.

**Cause.** A tag lists its last 100 versions, and any other version that a site had counted as a recent override.

**Fix.** The list also keeps the last 28 versions that were pinned when they would have left it. [A later fix](pin-return-withdraws-nothing.md) orders the other pins.

**Cost.** Up to 196 bytes for each tag. A node of release 2 drops them.

**Test.** `TestOldPinPrecedesLaterVersionsAfterItsEnd`, `TestRecordListsTheVersionsWithdrawnFromItsSite`.
