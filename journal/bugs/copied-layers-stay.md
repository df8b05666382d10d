# Damaged layers stayed, or went while mounted

**Found by** a [walkthrough](../walkthrough.md) of the documents.

**Symptom.** After a copy of a data directory, its unusable layers in `trees/` stayed for as long as their image. By reading, and then in a test: a mounted layer that lost its record was deleted.

**Cause.** Removal asked only whether a thin layer has a record, and whether its image is required.

**Fix.** A stack with a withdrawn tree stays exactly as long as a mount or container of its image. A check begins with the base, so that a copied base is withdrawn.

**Cost.** None.

**Test.** `TestWithdrawnLayersLastAsLongAsTheirMounts`.
