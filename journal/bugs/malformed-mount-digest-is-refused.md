# A mount with a malformed digest was refused

**Found by** an independent tester (a model) of known issues.

**Symptom.** The request got 400, where the OCI specification recommends 202 and an upload.

**Cause.** The parser's error was returned.

**Fix.** A malformed digest names an absent blob. Tag lists stay in byte order, because the conformance suite [requires that](../oci-specification-review.md).

**Cost.** None.

**Test.** `TestMountWithMalformedDigestStartsAnUpload`.
