# The Compose unit discarded anonymous volumes, and pulled an absent tag

**Found by** an independent model's test.

**How it showed.** After three updates, a service with a `VOLUME` had only the state of the last one, and each earlier volume stayed on the disk. While its tag was absent,
Compose asked `http://localhost` for the image.

**Cause.** The unit ran `docker compose down`, so that no container from before a repair would start again. Only a recreated container inherits its predecessor's volumes.

**Fix.** The unit runs `stop`, and `up --force-recreate --pull never`. The examples have `pull_policy: never`.

**Cost.** Stopped containers and their network stay. The unit needs Compose 2.15, because earlier versions lack or ignore `--pull`; it was run only with Compose 5.

**Test.** `TestComposeUnitKeepsAnonymousVolumesAndNeverPulls` runs the unit's commands with Compose 1. It declares the volume in the Compose file, because that version did not keep a `VOLUME` of the imported image.
