# Restart policies and unverified copies

## Problem

At a boot, Docker starts each container with a restart policy before it serves its socket, and so before any program has read the imported image. podman does the same from `podman-restart.service`.
The manual only advised against such policies, and [an earlier entry](runtime-copies.md) called the gap inherent, because a verification needs the socket. A model's review of the manual's limits disputed that.

## Options

Only the last two were built.

| Option | Result |
|---|---|
| Record the layer directories, and hash them before Docker starts | Docker must start anyway for the repair, so the container's policy has to be edited in any case. It delays all containers, reads the image twice, covers only overlay drivers, and knows nothing after an upgrade on a full disk |
| Remove the policies for good | The application of a robot that relies on them never starts again |
| A wrapper of runc that waits | It needs a change of `daemon.json`, and is in the path of every container |
| Suspend the policies before Docker starts, and resume each after the ordinary verification | Chosen. It covers every driver, and signatures and withdrawals too |
| For podman, fail its unit if one of its containers must not start | Chosen, because podman's policies are in a database, and its socket works before the unit |

The suspension edits `hostconfig.json` while Docker is down, after it has synced the policy to a file beside it. So a power loss at any point leaves either the policy or its record.
The resumption uses Docker's API. It runs in the unit's command, not through the agent, because that may have been rolled back to an earlier release. An agent repeats it, as for a signature that arrives later.

## Cost

- After a boot, such containers start only once the images have been read, and `docker.service` is not active before. Containers that do not depend on them start at once. Not measured at 12 GB.
- A container of a damaged, unsigned, withdrawn or failed version stays down until it is replaced. With podman, so do all other containers of its unit.
- Without the data disk, no container of a `localhost/` image is resumed. Their dependents wait too.
- If no policy can be written even with the reserve, Docker does not start.
- It relies on the format of two of Docker's files, and was tested only with Docker 20.10. A robot that only updates itself, or has no systemd, lacks the drop-ins.

**Tests.** `TestDockerRestartsOnlyTheContainersOfVerifiedImports`, `TestPodmanUnitFailsForAContainerOfADamagedImport`.
