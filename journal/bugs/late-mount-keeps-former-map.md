# A late mount kept the former site's map

**Found by.** An independent model's test.

**How it showed.** A moved robot kept publishing its former site's map if the directory's filesystem was mounted after the agent's start.

**Cause.** Only `Initialize` removed other sites' trees.

**Fix.** Each `Maintain` does.

**Cost.** None. The former map is visible for up to 10 s after the mount.

**Test.** `TestFormerSitesTreeIsRemovedFromALateMount`.
