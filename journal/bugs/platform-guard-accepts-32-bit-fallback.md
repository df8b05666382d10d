# The platform guard accepted a 32-bit fallback

**Found by** an independent tester (a model) of clients.

**Symptom.** A push dropped `linux/arm64` and kept `linux/arm/v7`. It needed no `--force`, and arm64 robots activated the 32-bit image.

**Cause.** The guard asked only whether a follower selects any image.

**Fix.** It also refuses if a follower's image, or a member of its release, would change to an architecture other than the follower's.

**Cost.** An unforced tag move reads the config of each platform. If that takes over 2 s, the members of a release are not compared.

**Test.** `TestGuardRefusesFallbackToAnotherArchitecture`.
