# Retention deleted the referrer of a version that was pushed again

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** Retention deleted a `wisp push` version with an SBOM. The same build was pushed and tagged again while the SBOM was still
stored. The next collection deleted the SBOM.

**Cause.** The referrer's link recorded only that its subject had been deleted. That ended its protection by versions whose OCI manifest is
not generated yet, even by the subject's own.

**Fix.** An export records the tree digests of its version. Before it is deleted, those and the version's digest are copied to the links of
its referrers. A referrer stays while its repository has a version without a manifest that matches one of them. That includes versions
that differ only in their layers, unless an earlier release last wrote the export.

**Cost.** One field. A collection reads one page for each such version in a repository that has a referrer without a subject. A version with
the same files and another config also keeps the referrer.

**Test.** `TestReferrerStaysWithSubjectThatIsPushedAgain`.
