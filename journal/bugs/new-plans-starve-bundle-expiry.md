# New plans could starve the expiry of bundles

**Found by.** An independent model's review.

**How it showed.** A test that records a plan during each listing of the records leaves every unused bundle.

**Cause.** The deletion is conditional on the latest plan. Each of its five attempts listed all records and leases again, which takes seconds at 50,000.

**Fix.** After a conflict, only the new plans are examined, from the node's mirror. An attempt that has deleted something does not count.

**Cost.** None.

**Test.** `TestBundlesExpireWhilePlansAreBeingRecorded`.
