# The rollback of another version kept an archive from setting its tag

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** After any later rollback, `wisp archive load` on a new robot created no tag.

**Cause.** [The check](archive-load-starts-withdrawn-version.md) compared only sequences.

**Fix.** It looks for the archive's version in the list of withdrawn versions. The record states up to which sequence that list may be incomplete, after more than eight withdrawals or a change by a node of release 2. An archive from before then is still judged by the sequence.

**Cost.** A few bytes in such a record. In that case a new robot may have to download the tag's version before its first start.

**Test.** `TestRecordWithdrawsAnEarlierOneOnlyByItsVersion`.
