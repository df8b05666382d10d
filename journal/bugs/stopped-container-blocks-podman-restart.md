# A stopped container failed podman's restart unit

**Found by.** An independent model's test of the [restart policies and the check before a start](../restart-policies.md).

**How it showed.** The unit started nothing because of a stopped `unless-stopped` container that it would not have started, or because podman's socket was down although no container had an import.

**Cause.** The check had its own rule for what the unit starts, and needed the socket before it knew whether there was anything to check.

**Fix.** It asks podman with the unit's filter: `should-start-on-boot`, or `restart-policy=always` if podman lacks that. It first reads podman's `containers.json`, and passes if no container has an import.

**Cost.** A unit that was edited to start more containers is not covered. Without the socket, any container of an import still fails the unit, because its policy is in podman's database. Only podman 4.3 was tested, which lacks the first filter.

**Test.** `TestPodmanUnitPassesIfItStartsNoImport`.
