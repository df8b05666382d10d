# containerd mixed two platforms of a version

**Found by** an independent tester (a model), testing robots.

**Symptom.** While another platform was ready but not active, a container had its files and the active platform's config.

**Cause.** Snapshots, digest references and the members' version names identified an image by its version alone, and selected the newest platform.

**Fix.** A snapshot's labels include its manifest, as does the name of [a second platform's](failed-self-update-breaks-containerd.md), so a stopped container keeps its platform too. Digest references and version names prefer the active platform.

**Cost.** After an upgrade from release 2, each image is registered again. Existing containers keep their snapshots.

**Test.** `TestStartsIgnoreAPlatformThatIsOnlyReady`.
