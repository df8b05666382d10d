# A later build downloaded a finished file again on a small disk

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** After a rollback, the site finished a file of 20 MB in the cancelled plan. The next build's plan sent all of it again.

**Cause.** The leader needed space to decode every received bundle, also those of files that it already stored. Without that space it decoded none.

**Fix.** It then decodes only the bundles of the equal and similar files that the comparison has named.

**Cost.** The other received files of that plan are no delta bases on such a disk, unless they are stored.

**Test.** `TestInterruptedDownloadIsFinishedInLittleSpace`.
