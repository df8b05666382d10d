# The package of release 4 had the version of release 3

**Found by** an independent model's test.

**How it showed.** The manual's `apt install ./wisp_0.2.1_amd64.deb` printed "already the newest version", exited 0, and left release 3 installed. Both releases reported 0.2.1.

**Cause.** The version was a default in `packaging/build.sh`, and nothing checked that it changed. Releases 1 and 2 had the same mistake.

**Fix.** `packaging/VERSION` is the one source, and release N has version 0.N.0. The test fails once the changelog has a heading for that release, or if a page names another version.

**Cost.** None.

**Test.** `TestVersionIsNewAndDocumented`.
