# A key rotation made commands trust a removed node again

**Found by** an independent model's test of [the commands' memory of removed nodes](commands-trust-a-removed-node.md).

**How it showed.** After `cluster replace` and `keys rotate`, a command sent its admin token to the replaced machine, if that answered first.

**Cause.** The revoked key numbers were stored under a digest of the whole CA file. A rotation adds a CA to that file, which still accepts the old certificates.

**Fix.** They are stored for each CA of the file.

**Cost.** None.

**Test.** `TestRemovedNodeStaysRefusedAfterARotation`.
