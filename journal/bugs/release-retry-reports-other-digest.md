# A repeated release commit reported another digest

**Found by** an independent tester (a model) of request histories.

**Symptom.** After a lost response, a moved member and a collection, `wisp release create` succeeded with a digest that was never stored.

**Cause.** The retry got "missing" before its request ID was looked up. The client then built another release from the moved tag, and the registry answered its commit with the first one's outcome.

**Fix.** The client resolves its members once. The registry prefers a recorded outcome to "missing", and refuses a request ID that has committed another version, which protects older clients.

**Cost.** One more request for each member.

**Test.** `TestRepeatedCommitAcknowledgesOnlyTheCommittedVersion`.
