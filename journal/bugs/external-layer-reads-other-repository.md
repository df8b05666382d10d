# An external layer gave a limited token another repository's files

**Found by** an independent tester (a model) of clients.

**Symptom.** A token of `acme/*` pushed a manifest whose layer had `urls` and the digest of a layer of `other/app`. The new version had that layer's files.

**Cause.** The commit skipped the hidden layer as optional, but the importer then took its listing from the node's cache of recent scans.

**Fix.** The importer first requires each layer among the manifest's authorized children, so it neither reads nor records a scan of any other blob. The manifest becomes an artifact on every node.

**Cost.** None.

**Test.** `TestLimitedTokenCannotTellHiddenContentFromAbsentContent` sends requests for every route that takes a digest to two registries, of which only one has the hidden content, and requires equal answers.
It fails if a new route is neither probed nor listed as taking no digest.
