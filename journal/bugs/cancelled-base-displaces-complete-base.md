# A cancelled build displaced the base of a file that it had not delivered

**Found by** the `retention` fault schedule, with seed 10.

**Symptom.** A 1.4 MB file crossed whole instead of as a 16 KB delta, in about half of the runs.

**Cause.** The site had switched to a later build before that file arrived. The registry selected bases by their manifests. That of the cancelled build listed the file, so the ready image, which had its previous version, seemed to add nothing.

**Fix.** For a plan of only content, the registry also selects among the bases of which the site lacks no file, and among the files that the site has.

**Cost.** Such a plan may load a few more manifests.

**Test.** `TestIncompleteBaseDoesNotDisplaceTheBasesOfItsMissingFiles`.
