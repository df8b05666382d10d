# Verifying a runtime's copy, and reporting a runtime that cannot start

## Problem

An import into Docker or podman was trusted for good once the engine listed its image ID. After one bit flipped in the engine's copy, containers read
"9 m/s" instead of "1 m/s", `wisp verify` succeeded, and the next release inherited the byte, because it was a thin layer on the same base (3 of 3 runs with each engine).
The same cause, a second copy that the agent neither read nor controlled, was behind four known issues of Docker's containerd store.
Separately, a robot counted as up to date once its store had the image, whatever its runtime made of it.

## How to read the copy

| Option | Result |
|---|---|
| Hash the engine's export | Works with any driver. It needs a temporary copy of the image, names no file, repeats the attributes that were loaded, and in the containerd store reads the archives, which containers do not use. Kept for drivers without layer directories |
| Export a container | Not built. It adds the engine's own files and a container that users see |
| Mount the layers | Not built. A crash leaves a mount, and a file that several images share would be hashed for each |
| Merge the layer directories in the agent | Chosen. Whiteouts and opaque directories take 30 lines, each inode is hashed once, and the layer of each entry is known |

containerd names a committed snapshot's directories only in the mounts of a view, so the agent creates and removes one.

The first design compared only what each needed image shows. That is not enough: the usual update is a squash onto the base, and a build that reverts a file
then exposes a file of the base that no image showed. The base's manifest may have been collected, so its hidden entries are compared with the signatures of its index.
A mismatch there only makes later layers repeat that path.

Engines do not store every attribute, and a host's default ACL adds some. A fixed list of exceptions would turn each unknown one into a repair after every boot.
The agent instead compares the attributes of each new layer right after its load, and ignores those that differ from then on.

This comparison also finds the ACLs that files inherited under release 2, exactly and in the image's own snapshots. It replaced the scan for default ACLs, which had counted those of other images.

## How to repair it

Overwriting the file in the engine's directory would need no space and would reach existing containers. It was not built: overlayfs leaves changes below a mount undefined, and it cannot
replace an unreadable inode. The damaged paths are recorded for the layer instead, and every plan on that layer repeats or hides them, so the repair is an ordinary import.
A corrupt image loses its tags first, as the store refuses a damaged image. One whose attributes alone differ keeps them, because a rollback must not wait for release 2's ACLs.

An independent test found wrong assumptions in the first version:

- **Damage is a fact about a layer.** It was recorded for an image's base and top only, so a repair built on an earlier image, kept by a container, that shared the damaged middle layer.
  Now every existing layer above the damaged one inherits the path, an image that a verification omits is no base, and a repair is read back before it counts. That costs one more read of the image.
- **A container needs its image too,** also while it is stopped, or after the store has collected the manifest. The signatures of the index cover mtimes and attributes that engines change, so they
  would have reported intact containers. Each record has one digest of its paths and contents instead. A container whose attributes alone differ is not reported: that would restart every application with release 2's ACLs.
- **The engine's inspection does not show what it mounts.** It names the top layer by its ID, but mounts it through `link`. With an empty `link`, the tag started the previous version.
- **A corrupt copy is no failure of its version.** Reading the copy before a failure is stored would delay every rollback by a read of the image. Ending the rejection at any later damage would restart a
  broken version weeks afterwards. So the first verification after the rollback decides, and a step that is running when the damage is found begins anew.
- A tag moved before its copy was verified, and Docker's tag endpoint refuses an image whose config is not JSON, which blocked the repair in the containerd store.
- `user.overlay.opaque` has an effect only in a mount with `userxattr`.

**Inherent.** The engine starts containers without asking the agent, so at a boot it can start one before any program has read the image. The agent reports that container
and runs the activation hook again. This applies only to a container with a restart policy: a unit that verifies first avoids it, and the documented
Compose set-up is now such a unit. Plain `wisp verify` there rehashed the store and the copy at each restart of the application, inside the hook's timeout. `--before-start` reads the copy
once for each boot, shares that with the agent, and ignores failures of images that are not active. A drop-in for Docker seemed useless, because the verification needs the engine's socket. [That was wrong](restart-policies.md).

**Cost.** One read of the imported images after each boot and each day, and one `lstat` with xattrs for each entry of a new layer. Not measured at 12 GB.

## Docker's containerd store

- A hidden directory used to cost a warning. Nothing can be verified there, so imports are refused, and two flags name the directory and the socket.
- With the socket guaranteed, a tag moves by one update of containerd's record. The load of an index, and its fallback that deleted the record, are gone.
  An agent that has lost sight of the store still rolls back through Docker's endpoint, and reports the store.
- An update by release 2 lacks its base's archive. That archive cannot be rebuilt, because its diff ID covers a random salt that only the archive held. Docker exports
  archives, not snapshots, so any repair stores at least one more copy of the image. That needs twice the image. The agent also waits for twice the size of all imports, a reserve for their updates, which is a policy. Refusing updates until then would stop
  a robot for the sake of `docker save`, and reporting it as damaged would block rollouts for an image that starts correctly.

## Reporting

Each runtime lists its failures by reference. They travel as a pending health check with a wait reason, because leaders and nodes of release 3 drop a new field and would show the robot
as up to date. A health failure would have blamed the version and paused its rollout.

containerd 2 does not show CRI's snapshotter in its status, but every version names the snapshotter's directory as the image filesystem. containerd does not create that directory for a
proxy plugin, which disabled the kubelet's evictions. The agent links it, which also works with containerd 1.6, where `exports` does not exist.

Docker 28 and 29 read their containers' snapshots once, at their start.

| Option | Result |
|---|---|
| The agent restarts Docker | Rejected: it would stop containers that were started since |
| systemd holds the snapshotter's socket | Rejected. With a socket that listened but was not served, containerd 2.4.4 failed the request after 1.0 s (one run), so it would cover only an agent that starts faster. It also needs the descriptor passed through the self-update launcher |
| A drop-in makes Docker wait until containerd reaches the agent | Built. It was first an example to copy, which left the default wrong. The package now installs it, so it waits only if `daemon.json` selects the snapshotter, and only while `ctr`'s error names the agent's socket. Its script is tested with containerd 1.6 and 2.4, but not with a Docker that uses the snapshotter |
| Report a Docker that started without an agent | Built. Each agent records the daemons that it has served, so its own restart raises no alarm. One that is killed within 5 s of Docker's start causes a needless report |

## An agent that loses its snapshotter

Only the snapshotter updated the store's retained versions. After `containerd_address` was removed they stayed for good, as did the image mounts until a reboot. That kept their space, and blocked a move to a site that may not read them.
Releasing them only for such a move would have kept the space, so an agent without the setting now releases both at its start. The cost: if the setting is removed by mistake, collection can delete the image of a stopped container. A running container keeps its image.
