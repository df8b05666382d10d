# Release 3 refused an archive with an xz delta as corrupt

**Found by** an independent model's test.

**Cause.** `wisp archive save` requested all codecs of its own build, although it cannot know the release of the robot that loads the archive.

**Fix.** It requests the codecs of the oldest release that may run beside this one.

**Cost.** An archive has changed xz files whole, and larger deltas of bytecode, source maps and archived executables. It shares no cached bundle with the sites of newer agents.

**Test.** `TestAgentOfRelease3LoadsAnArchiveWithAChangedXZFile`.
