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
