# A damaged page of a mounted image stopped all collections

**Found by** an independent tester (a model), testing robots.

**Symptom.** A mount used an old version with a corrupt manifest page. Every collection failed, and three updates later the disk was full.

**Cause.** Collection needs the pages of images in use, but the agent repaired only those that a reference needs.

**Fix.** Images that only a mount or container uses are repaired too. The store does not know their repository, so the agent tries those of its references.
A blocked collection starts the repair even during an update, which may be waiting for the space.

**Cost.** If the registry and all peers have deleted the version, collections wait until it is unmounted. Their error names it.

**Test.** `TestOlderImageInUseIsRepaired`.
