# A copy that did not fit blocked a rollback

**Found by.** An independent model's test.

**How it showed.** A directory had room for two copies. A broken map stayed published without end, because its correction arrived before its check had failed.

**Cause.** The ready image preceded the fallback, but waited for its copy. That needed the space of the failed map's, which stayed active.

**Fix.** The supervisor stores which selected image's copy has failed, and the fallback precedes such a ready image. Always returning to the fallback first was rejected:
it adds a restart, and blocks if the fallback's copy is the one that fails.

**Cost.** The correction then waits for the window, and up to 10 minutes for the replaced copy's space. If both copies fail, the selection alternates every minute.

**Test.** `TestImageWhoseCopyFailsDoesNotBlockARollback`.
