# A container of a lost record restarted unverified

**Found by.** An independent model's test of the [restart policies and the check before a start](../restart-policies.md).

**How it showed.** After a replaced data disk and a new import, a container of the former import started at each boot without a verification, and ran with a flipped bit.

**Cause.** The rule that suspends every `localhost/` image applied only while there was no record at all.

**Fix.** The importer lists each image with a holding tag and no record in `unknown_images`, with its first record and before it removes such a tag. A container of one is suspended and reported, and the activation hook is requested.

**Cost.** Such a container stays down after the next boot even if it is intact, until it is created again. Comparing it with the store was not attempted: its manifest and layers are unknown.

**Test.** `TestContainerOfALostRecordStaysSuspended`.
