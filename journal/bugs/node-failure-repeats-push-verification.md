# A node's failure repeated the verification of a push

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** The packs of an image took 20 s to read. When the committing node was killed after 16 s, the push took 37 s.

**Cause.** The holders kept no result of the checks of [push-confirms-corrupt-replicas](push-confirms-corrupt-replicas.md).

**Fix.** A holder remembers which files passed for a request ID, so each check still follows the start of its push. An OCI push has no
request ID, so its repetition reads the packs again.

**Cost.** A cache of 32,768 entries on each node.

**Test.** `TestOnlyARepeatedRequestReusesContentChecks`.
