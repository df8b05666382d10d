# An upgrade suspended a container of a signed version

**Found by.** An independent model's test of the [restart policies and the check before a start](../restart-policies.md).

**How it showed.** After an upgrade from release 4, a container of a signed, earlier version stayed down because "version 000000000000" had no signature.

**Cause.** Release 4 records no version for an import, and only the images of references got one later.

**Fix.** The importer finds the version by its manifest in the store, and records it before a collection can remove that.

**Cost.** If the store has already collected the version, its signature cannot be checked. The container then stays down with an error that says so, as the manual does.

**Test.** `TestContainerOfASignedImportOfRelease4IsResumed`.
