# Key rotation and revocation

Nobody can visit a robot, it may be powered off for months, and it has no clock. Certificates therefore cannot expire, and a
rotation cannot wait for every robot. The options were judged by reasoning.

## Who announces new keys

| Option | Verdict |
|---|---|
| The registry, over TLS | Followers could not verify what their leader relays |
| The previous signing key | Every node holds it, so whoever stole it could announce a successor |
| An offline update key, replaced by each rotation | Chosen |

A rotation and a retirement add 4,225 bytes to the chain, or more with [a key for each node](node-keys.md). A lease request states how much of the chain and which revocation list
the robot has, and the decision carries the rest. A change ends the session, and the leader keeps its lease and opens another.
That needs no further message type, costs nothing while idle, and sends again any tag that arrived before its key.

Each registry CA signs its successor, and nodes present all of these certificates. A robot with the first CA thus still
connects, and so does a node that has not restarted, which saves one of three rolling restarts. The cost is one more certificate in
each handshake for each rotation. Distributing keys through etcd would need no restart, but would put them in the database.

## Signatures that outlive their key

Nodes sign a tag record when they serve it, so nothing stored needs rewriting. A leader may still hold a record with a retired
signature, which its peers refuse, and the registry would never resend a sequence that the leader knows. The leader therefore
watches such a tag from sequence 0.

## Revocation

A robot's disk has a site token, with which a new key could enroll. Recording which token a robot used misses tokens that
were installed later, so revocation takes all site tokens of the site. Lists name keys, not names, so a replacement can
reuse the name. Robots keep the union of all lists, which needs no ordering and survives a restore.

A modified leader can withhold its own revocation. Only periodic contact between followers and the registry would prevent that,
at the cost of a TLS handshake per robot and period on an idle uplink.
