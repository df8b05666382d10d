# An unreachable blob was reported absent

**Found by** an independent tester (a model) of nodes.

**Symptom.** A node that was cut off from all three holders of a blob answered a push token's `HEAD` with 404.

**Cause.** That of [collection-hides-oci-image](collection-hides-oci-image.md).

**Fix.** The same: a read decides, and its "unavailable" becomes 503.

**Cost.** A push cannot replace such a blob until its holders answer or are removed.

**Test.** `TestUnreachablePackIsUnavailableInsteadOfAbsent`.
