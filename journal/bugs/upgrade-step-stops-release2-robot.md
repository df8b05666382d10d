# An upgrade step stopped robots of release 2

**Found by** an independent tester (a model), testing the operator's tools.

**Symptom.** With `oci_allow_runtimes = true` set before the upgrade, as the changelog said, `wisp mount` failed and the agent exited at its next start.

**Cause.** The key is new, and release 2 refuses unknown keys.

**Fix.** The step follows the installation of the package.

**Cost.** A runtime's pulls from `oci_listen` are refused between that installation and the agent's restart with the key.

**Test.** `TestRelease2AcceptsTheKeysThatAreSetBeforeTheUpgrade`.
