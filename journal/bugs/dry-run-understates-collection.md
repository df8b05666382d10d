# A dry run understated a collection

**Found by.** An independent tester (a model), in the part "known".

**How it showed.** After an OCI push, `gc --dry-run` reported 0 bytes, and the collection freed 4.26 MB.

**Cause.** A dry run counted everything that the providers would release as live.

**Fix.** The OCI service and the planner estimate the roots that would remain, without dead records, convertible layers, and expired plans
and bundles.

**Cost.** The estimate is too high if a layer cannot be converted, or has files that its image lacks.

**Test.** `TestDryRunCountsConvertedAndDeletedLayers`.
