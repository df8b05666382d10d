# An upgrade restarted the download of a limited site

**Found by** an independent tester (a model) of the OCI and access fixes. It was a regression of [checking a plan's bases](plan-id-grants-foreign-delta.md).

**Symptom.** A site with a limited token downloaded against an adopted image while the nodes were upgraded from release 2. Its plan was refused, and 30 MB cost 36.

**Cause.** Release 2 records no readers of a plan, and no repository has a described base. Readers were also missing from a record that had expired and was
created again, because the node still had them in memory, and from the record of a variant, which can outlive that of its parent.

**Fix.** A token becomes a reader of a content-only plan, the only mode with bundles and a described base, if its repositories have the base file of every delta.
The recipe of that mode is a diff against the target. A plan request consults the record instead of the memory, and writes to the record of the variant that it returns.
Trusting the site's pin was rejected, because the client writes it.

**Cost.** One search of the token's manifests and one write for such a plan. A token that knows its ID sees the digests of its base manifests, and the entry indexes
that the token's own files have there.

**Deleted bases.** A plan of release 2 whose base version retention had deleted was still refused, because nothing records which repository had that base.
But release 2 served a plan to any site that pinned it, so a pin from that time grants nothing new. A lease now lists the plans that later nodes added, at 34 bytes each,
and the site may read the others for as long as it pins them.

**Open.** A pull token has no lease, so its running download cannot be told from a request for a delta against a hidden base. The refusal costs at most its partial file, once.

**Test.** `TestPlanWithDescribedBaseAndNoReadersNeedsOnlyItsBaseFiles`, `TestRecreatedPlanRecordGetsItsReaderAgain`, `TestSiteFinishesAPlanOfRelease2WhoseBaseWasDeleted`,
`TestKnownIssuePlanOfRelease2WithDeletedBaseIsRefused`.

**Closed.** Release 2 [no longer runs beside the current release](../removals.md). The code and tests for that are removed.
