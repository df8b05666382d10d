# One robot's false report blocked key rotations

**Found by.** A developer (a model), by reading.

**How it showed.** A robot that claimed more key changes than the cluster had made `keys rotate` fail until it was revoked and its node restarted.

**Cause.** [An earlier fix](restore-forks-trust-chain.md) believed the number in a lease request.

**Fix.** The node asks such a robot for the changes that it lacks, and counts only those that the cluster's update keys have signed. Neither a robot nor a
node holds those keys.

**Cost.** Two optional fields, and one request after a restore with outdated keys. A leader of release 2 sends no proof, so its report is only logged.

**Test.** `TestUnprovenTrustNumberBlocksNoRotation`. `TestRotationIsRefusedOnceARobotProvesNewerKeys`, with a real agent, replaces the test that expected a refusal
after a bare number.
