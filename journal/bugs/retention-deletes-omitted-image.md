# Retention deleted a version that a report omitted

**Found by** an independent model's test.

**How it showed.** A robot held 66 references. The tag of an omitted one moved, and a collection deleted the version that the robot held.

**Cause.** A report lists 64 images and counts the others. Retention took the list for complete.

**Fix.** A report also has the ready and active digests of the omitted images. Once those reach 1,024, a collection with a policy fails and names
the robot. Failing for any omission was rejected, because one robot would stop retention for the whole fleet.

**Limits.** A leader or node of an earlier release omits the digests without saying so. The previous version of an omitted image is not kept.

**Cost.** 34 bytes for each such digest in each report of a robot with over 64 references. Other reports are unchanged.

**Test.** `TestVersionsOfOmittedImagesAreProtected`.
