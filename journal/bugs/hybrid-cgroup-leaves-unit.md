# With hybrid cgroups, a container left its unit

**Found by** a [walkthrough](../walkthrough.md) of the documents.

**Symptom.** `systemctl status` did not list the container's processes.

**Cause.** runc nests a container below its caller in the v1 hierarchies, but places it at the top of the v2 hierarchy, which systemd reads.

**Fix.** The supervisor moves the container to its own v2 cgroup between `create` and `start`.

**Cost.** None.

**Test.** `TestContainerStaysInTheHybridCgroupOfItsCaller`.
