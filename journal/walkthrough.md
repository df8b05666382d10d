# Following the guides as a new user

## Method

- **Without root.** A clean clone, an unused UID and empty Go caches: the README's demo, `make test` and `go install`, then
  `wisp cluster up` with pulls, agents, `export`, `verify` and a wiped node.
- **As root.** Four servers, two robots and a workstation, each in its own network and mount namespaces, installed the `.deb`
  with apt. They ran the deployment guide and the examples for pushes, rollouts, uplink limits, seeding, health checks,
  collection, backup, restore, key rotation, node replacement, forced quorum and revocation.
- Not covered: a running systemd. The units' `ExecStart` lines ran directly, as the units' users, without their sandbox options.
  skopeo wrote the `docker-archive` files.

The deployment guide worked as written. The unprivileged `make test` passed at d6b2bc1 in 7 min 16 s, with compiled dependencies
in the cache. An earlier run without a network failed only `TestCrane` and `TestConformanceSuite`, which download their tools.

## Findings

| Finding | Change |
|---|---|
| Every pulled or formerly followed reference kept its images on a robot forever | `wisp remove`. Automatic removal was rejected: an application may still start a pulled image |
| With two nodes down, commands reported `registry is unreachable`, because the last attempt happened to dial a stopped node | The error includes the last refusal, such as `no quorum` |
| Two fields of the lease probe had the same CBOR key. A scan of the other structs found no second case | Separate keys |
| The command reference omitted `wisp gc`, which has a subcommand | The generator lists it |
| A new site token did not readmit a revoked robot, contrary to the troubleshooting page | The pages say to delete its identity first |
| Without `XDG_RUNTIME_DIR`, `docker://` did not find the credentials of `podman login` | Documented `REGISTRY_AUTH_FILE` |
| A dry run reported 1 MB and the collection freed 25 MB, after an OCI push | Documented that layer conversion is not counted |
| After a forced quorum of one node, pushes fail | Documented |

## Remaining

- `wisp remove` leaves containerd's image record, which keeps that version until `ctr images remove`.
- A robot that only ran `wisp pull`, without an agent, was listed in `wisp fleet status` without its image.

# Release 2: an upgraded fleet with two customers

## Method

Four servers and eight robots were Debian 12 containers under `systemd-nspawn`, on four bridges in a private network namespace. So this time
systemd ran the units, and apt and dpkg installed the packages. Three robots ran Docker 20.10, two of them with Compose. buildah built the images of two
customers from one Debian base: 145 MB with a Python server, a C++ program with debug information, a zstd archive, a FIFO, a hardlink, `USER`,
`STOPSIGNAL` and `HEALTHCHECK`. The fleet started on release 1, and kept its data through everything below. New tokens had `--repository`.

Byte counts are the product's own, from `wisp fleet status` and `wisp diff`. They show whether a delta was used, and are not benchmarks.

| Step | Result |
|---|---|
| Nodes, then three agents, upgraded from release 1, with pushes between | Old agents named their reason. A container of release 1 kept running under the new agent. See the first three findings |
| The package inside an image, installed by a hook of release 1 | dpkg finished, and the agent restarted after the hook |
| `wisp push`, buildah and skopeo; a diff and a release that name the other customer's image | The pushes worked, and the others were refused |
| Adoption from Docker, then Compose, behind HAProxy | 24 kB for a site of two robots |
| Adoption from podman of a build that was never pushed; a lone robot moved to the other customer | 1.3 MB each: the changed files, without deltas |
| A running image deleted and collected, then an update | 4 kB. With a restore between, the update also arrived without a whole download |
| A canary, a bad build under Compose and under `wisp run` | The rollout paused, and the robots rolled back |
| A release under Compose, with Docker stopped; `docker system prune --all`; boots without a route | Each recovered by itself |
| Seeding two robots, and an update archive without a route | 24 kB |
| A wipe, a clone, a moved data directory, a purge, a revocation | As documented, except as below |
| A proxy with a password; a node added, drained and removed; a key rotation with one agent stopped; a restore; new addresses; an erased node | Robots followed without a change. HAProxy kept its old CA file |
| `self_update` to a later commit | An 18 kB delta |

Not covered: cgroup v2, a unit's resource limits, arm64, GPUs, containerd, slow links, and download windows or budgets taking effect.

## Findings

| Finding | Change |
|---|---|
| During the rolling upgrade, `wisp token create --repository` printed a token for **all** repositories. Upgraded nodes refuse the request, but a node of release 1 ignores its new fields | The command compares the stored limits with its request, and otherwise revokes the token and fails |
| `apt-get install -y` failed on a configured robot, and left the package unconfigured. One new comment in `wisp.toml` made dpkg prompt | The conffile equals release 1's, and a test pins it. `--force-confold` in the guide was rejected: hooks on existing robots lack it |
| Both releases had the version 0.1.0, in dpkg and in `wisp --version` | 0.2.0 |
| 449 of an agent's 502 metric lines were etcd's | The agent omits the registry's metrics |
| `mv` of a data directory to another disk printed an error for each immutable file. `rsync -a` expanded each sparse base in `trees/` to the image's size. A purge removes `wisp wipe` | Steps in `docs/robots.md`, which were then followed |
| The guide said to keep the agent's repository out of other tokens, but a site token needs it. The changelog left a site's unlimited token valid. HAProxy warned of a missing `timeout connect` | Corrected |
| "1 versions", "1 robots" | Plurals |
| The generator of compatibility data had no input for the GPU and executable codecs | It has, and fails if a delta codec is unused |

## Remaining

- With hybrid cgroups, `systemctl status` does not list a container's processes, because runc leaves the unit in the unified hierarchy.
  Killing `wisp run` and its supervisor still ended the container.
- Twins without globally unique MAC addresses cannot tell which is the original. Here the original got the suffix.
- The `LAYER PULLS` estimate of a site fell from 197 MB to 2 MB after a clone and a move. It omits a first pull that ran without an agent.
- Copied layers in `trees/` are not used, but the agent does not remove them when it starts.
