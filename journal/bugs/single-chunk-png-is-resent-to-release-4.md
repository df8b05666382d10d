# A large PNG file with one IDAT chunk was resent to earlier agents

**Found by** an independent model's test, before the release.

**How it showed.** Twelve changed pixels in a file of 37 MB cost 20 MB for an agent of release 4, and in every archive. They cost 1.2 KB again.

**Cause.** The [fix for large maps](large-map-is-resent.md) refused pieces of any PNG file unless all agents list `large-streams`. Only the separators between IDAT chunks need version 4 of the record.

**Fix.** The planner requires the option only if the base or the target has separators.

**Cost.** None.

**Test.** `TestSingleChunkPNGIsDividedWithPortableCodecs`.
