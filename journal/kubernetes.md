# The registry on Kubernetes

A trial had shown that nodes run without root from read-only, symlinked directories. An image, a chart and a guide were missing.
The options below were compared by reasoning, except where a test is named. No real Kubernetes cluster was available.

## One StatefulSet, or one for each node

| Option | Result |
|---|---|
| One StatefulSet, all Secrets in a projected volume, `subPathExpr` | The container sees only its keys, but every machine holds all nodes' keys. A pod cannot be pinned to the zone that the registry has recorded for it, and only the last ordinal can be removed |
| **One for each node** | Own Secret, zone and name. Kubernetes would update all of them at once, so they use `OnDelete`, and a hook restarts them |

The hook evicts instead of deleting, so it and a concurrent `kubectl drain` share one budget. It uses three calls, and so `net/http` instead of client-go.
The budget has `minAvailable`, because `maxUnavailable` derives its total from the controllers of existing pods.

## Waiting for replication

`/readyz` succeeds before a node with an empty volume has its packs. A budget that counted it would allow the next eviction too early.

| Option | Result |
|---|---|
| Replication in the readiness probe | Each push and each failed node would make all pods unready, and every node would list all packs every few seconds |
| A status token for the hook | It does not cover drains, and needs a token before the first upgrade |
| **A startup probe, `wisp registry check`** | It runs until its first success, with the node's certificate. It ignores edges |

A first test replaced a node with an empty volume, and compared the packs afterwards. It passed without the probe too, because repair copied its one pack at once.
`TestChartWaitsForTheReplicasOfAReplacedNode` therefore keeps the new node from storing packs for a while, and fails without the probe.

A pod can then be unready for hours, or until another node returns, while it serves. So all Services publish unready addresses. That loses little:
each address belongs to one node, as on separate machines, and clients fail over by themselves.

## One load balancer, or one for each node

A node accepts datagrams only from the address of the client's TCP connection. A shared Service balances the two flows separately, and most sites would fall back to TCP.
One Service with a port for each node needs `externalTrafficPolicy: Cluster`, whose source translation differs between the flows. So each node has a Service with the policy `Local`.
That costs a load balancer for each node.

## The first start

| Option | Result |
|---|---|
| A permit in the Secret, and a marker on an `emptyDir` or the data volume | Emptied volumes form a new cluster |
| A marker on a second claim | The same after a deleted namespace, or a move to another cluster, if a GitOps controller applies the Secrets again |
| A `post-install` hook that runs `start-empty` | The same, at every new installation. Argo CD runs such a hook at every synchronization |
| **No permit** | The operator runs `start-empty` once. `TestChartFormsAClusterThatServesARobotThroughAnEdge` installs again with the same Secrets, and the nodes wait |

## Secrets

With a fixed name and a checksum annotation, `helm upgrade` before `kubectl apply` would restart every pod with the old keys, and a retirement would silently not apply.
So a Secret is immutable and named after its content. Keys are not Helm values, which Helm would copy into each release's record.

## An independent test

A model that had not written the chart followed the guide with `kubectl`, Helm 4.2 and an API server, and scraped a node and an edge with Prometheus.

| Finding | Change |
|---|---|
| The guide stored the status token with its newline. The Prometheus Operator [copies a Secret unchanged](https://github.com/prometheus-operator/prometheus-operator/issues/3277), and with such credentials Prometheus failed every scrape | The guide removes the newline |
| `podAnnotations: {restart: 1}`, the guide's way to restart, failed the upgrade | The chart converts annotations to strings |
| With `--server-side=false`, which is Helm 3's method, a new `service.port` silently removed the UDP port, and `udp: false` failed. Such patches identify a port by its number alone | The guide requires Helm 4, and has the remedy |

## The image

It is one layer, written with go-containerregistry. The CA bundle is Mozilla's, from `golang.org/x/crypto/x509roots`: the build machine's file can hold private roots, and differs between machines.
Update that module for each release.
