# Resumed containers lost their start order

**Found by.** An independent model's test of the [restart policies and the check before a start](../restart-policies.md).

**How it showed.** After a restart of Docker, containers with `--link` or `--network container:` to a container of an import stayed down.

**Cause.** Docker tried a dependent once, while its target was suspended. The resumption then started imports once each, in the order of their random IDs.

**Fix.** The suspension covers the transitive dependents and records the dependencies. The resumption follows them. Repeating failed starts would not have reached the dependents that are no imports.

**Cost.** A dependent waits for the verification, and stays suspended as long as its target.

**Test.** `TestContainersAreResumedAfterTheirDependencies`.
