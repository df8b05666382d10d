# Baseline

Commit `c3574cb`, tagged `baseline`, is the first one on which the whole job was measured: a real image rolls out from
three registry nodes, over a shaped uplink, to 30 agent processes, and a container starts from it. Bundles hold whole
files compressed with zstd. There is no garbage collection, repair, start-up recovery protocol or delta codec.

Method: `wisp-lab corpus --size medium --seed 1 DIRECTORY`, then `wisp-lab run scenarios/NAME.toml DIRECTORY`. The image
is 1.2 GB with 21,816 paths. The uplink is 2 Mbps, 600 ms RTT, 1% loss; the LAN is unshaped. Stores are seeded by hardlinks.
One 32-core AMD EPYC virtual machine ran everything, at a load average of 60 to 130, so times are pessimistic.

| Check | Scenario | Target | Measured |
|---|---|---|---|
| IP bytes for 30 MB of new incompressible files | `update` | 1.12 x | 1.092 x |
| Last robot ready | `update` | 1.35 x the 120 s floor | 149.3 s, 1.24 x; the control sites of other runs: 1.27 x, 1.29 x |
| Leader killed halfway, against a control site | `leader-failure` | 1 MiB, 10 s | +390,560 B, +5.9 s |
| An empty robot joins | `update` | No file content | 4,164 B of payload, 6.4 s |
| Rollback | `update` | No file content | 1,342 B of payload, 2.6 s |
| Mounted tree against `umoci unpack` | all | Equal | Equal on every robot |
| Container start | `update` | Starts | 0.6 s |

Two more scenarios ran on `9768435`, a few commits later. `push-errors`: a truncated source, a corrupt source, a wrong token
and an unreachable registry each give a message with the cause and leave the tag unchanged. `node-failure`: with the serving
node killed halfway, the update costs 1.094 x and takes 155.9 s. A second `leader-failure` run there gave +322,983 B and +3.7 s.

Known weaknesses of this commit: a paused (not killed) leader costs 7.8 to 12.3 s; a 5 Mbps, 800 ms link runs at 1.9 to
2.2 x its floor because the request window is too small; packs written while a node is down keep two replicas.
