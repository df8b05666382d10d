# A running download kept its own archive from loading

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** With 101 MiB free, the archive of an image of 38 MiB was refused while that image was downloading. Release 2 loaded it.

**Cause.** The installation had reserved space for the same files.

**Fix.** A load that lacks space suspends the installations of its manifest, and of the versions that it supersedes, until it ends. Ignoring their reservations instead would let both write, and use `--min-free`.

**Cost.** If the load fails, the installation decodes its stored segments again.

**Test.** `TestArchiveGetsTheSpaceThatItsDownloadHasReserved`.
