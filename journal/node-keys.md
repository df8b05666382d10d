# Node keys

## The problem

Nodes authorized a name, and all of them held one signing key and one robot CA. A removed machine
[voted again](bugs/removed-node-locks-out-restarted-successor.md) once its name was reused, and [could sign tags](bugs/removed-node-keeps-signing-key.md)
until two rolling restarts. Listing what its disk holds showed two more ways in. With the robot CA it could create a robot that peers accept, and that a restored
registry enrolls. With its TLS certificate it could answer at one of a robot's endpoints, and enroll that robot again with keys of its own.

The constraints: `cluster remove` runs without the offline secrets, `init --keys-from` runs without a cluster, an update's bytes must not grow, and agents of
release 3 verify only the keys of `Trust.SigningKeys` and only certificates that the robot CA has signed directly.

## Who may sign

The options were judged by reasoning. Only the last was built.

| Option | Verdict |
|---|---|
| A removal starts a rotation | It needs the offline key and two restarts of each node. With the update key on the nodes, the removed one could announce a successor too |
| The remaining nodes generate a new shared key | The same: each node needs its own key to announce it. The shared one would be in etcd and in backups |
| An offline root delegates to each node's key | The usual design. In each record, a delegation adds about 100 bytes; sent separately, it must reach enrollments, peers and archives. Agents of release 3 cannot verify it, so the nodes would keep the shared key, and choose a key for each site |
| Each added node is a change of the trust chain | Release 3 follows that. But a restore would change the chain offline, so a restore drill and a later restore would fork it, and robots follow only one branch |
| `Trust.SigningKeys` lists one key for each node, and 24 spare ones | Chosen |

The keys derive from the offline seed and a **key number**. Adding, moving or restoring a node takes the next number and changes no trust. Records are as large
as before, `Sign` and `Verify` are unchanged, and agents of release 3 verify every node. When the spare keys run out, `cluster add` and `replace` announce more, with the guards of a rotation.
An edge node can take a number for its certificate and get no signing key.

A removal stores the number as revoked, in the transaction that deletes the node. Any remaining node signs that into the sites' revocation lists, which already
reach followers and return after a restore. A robot treats the key as retired, so the code for retirements keeps its stored records and has them signed again.
The list has keys and numbers. The keys are needed because an agent of release 3 drops the numbers from the trust that it stores. The first version had robots
revoke only those keys, which was wrong: a machine that was removed during a rotation holds the signed change and its next key, and could announce both itself.

## Who is a node

| Option | Verdict |
|---|---|
| A random ID that rotations and `--keys-from` keep | The first design. The secrets do not know of removals, so restoring with a removed node's name would reuse its ID and its revoked key |
| Only a list of revoked certificates | It admits the machines of the old cluster to a restored one |
| The key number is in the certificate, and only the highest of a name is accepted | Chosen |

`--keys-from` takes numbers above those of its source, and skips four, for nodes that were added after that copy of the secrets was made. Two uses of one copy take the
same numbers. If it takes a revoked one, the node keeps its vote, serves only admin tokens and names `cluster replace`. Refusing its vote could end the quorum in the middle of a restore.

Both ends check the number, because a node also sends packs to an address. Connections are pooled by the required number, so none outlives a replacement. `cluster replace` also removes
the Raft member, and etcd's outgoing connections [were covered later](bugs/replaced-node-receives-raft-traffic.md). Each node stores the highest numbers beside its log, and needs no quorum to refuse.

## Robot certificates

A CA for each node would make agents of release 3 renew forever, because they expect the last CA. The CA therefore stays shared, and the node signs the subject and key
into the certificate. Robots and the registry require that endorsement once any key is revoked.

That alone would cut off every honest robot whose certificate came from the removed node: those that were powered off, and for good those of release 3, which see no
reason to renew. So the list also names the site's enrolled keys while it has a revoked key.

## What an independent test found

Most faults had one of three causes: a fact that only the offline secrets held, a path that carried the trust chain but no revocation, or a revoked key that was treated as a retired one.

| Wrong assumption | Change | Rejected |
|---|---|---|
| A machine has only the numbers with which it has started. A rotation delivers a pending one | The cluster records pending numbers: before `keys` writes a directory, at `cluster replace`, and when a node starts | Revoking at the removal what the secrets list: `cluster remove` has no secrets |
| A list of a revoked node is as worthless as one of a retired key. But a forced quorum loses exactly the writes of the nodes that are then replaced | An enrolled robot of the list's site can return it. It revokes no node and widens no access | Accepting it from anyone: the route is public, so the machine could revoke every token. Delaying the replacement: a site may be off for weeks |
| Only a restore writes during a restore | A restore merges `former-node-keys`, and deletes none | |
| Every robot receives its site's list | An archive carries the revoked keys, and robots relay that record | Also requiring endorsements then: the archive has no site, so no enrolled keys, and the robots would refuse each other |
| The fleet's members are all enrolled robots | Removed and superseded robots count, the status repeats the notice, and an enrollment omits revoked keys | |
| A majority of the listed nodes votes | `cluster replace` needs that only to evict a Raft member | |
| Only peers need the enrolled keys | A restored registry accepts them too, from a list of a current node | |
| A robot tells a node that its number is revoked. It refused the connection first | It then sends only its lists, without a token, and reads no result | Writing the used numbers back to the source: it may be read-only or one of several copies, and drills would consume the spare keys |
| `--keys-from` announces keys under the guards of a rotation. It has no cluster to ask, and forked the chain like the rejected design | It refuses without `--announce-keys`. A restore compares the signature of the latest change, not only the count | Announcing early from commands that reach the cluster: that makes the case rarer, but an old copy still reaches it |
| A node announces the further spare keys in its directory when it starts. An edge never does, so its revoked number had no key to be listed by | `cluster add` and `replace` send the chain, and the registry publishes the prefix that introduces the number | Listing numbers without keys: no retirement would ever remove them |

## Costs

| What | Cost |
|---|---|
| An ordinary update, and idle traffic | None. A robot's description has 2 more bytes |
| An enrollment | About 0.9 KB for the spare keys, and 110 bytes for the endorsement |
| A rotation and a retirement | 7,517 bytes instead of 4,225, once for each site |
| A verification | One attempt for each earlier key in the list. Keys in use come first |
| A removal | One new session for each site, 16 bytes for each of its robots in the list, and a renewal for each robot that the node had certified |

With real processes, three robots had 33 MB of a 40 MiB file when all three nodes were replaced in turn. They restarted, a fourth robot joined, and the download ended at 42.6 MB.

Two things depended on equal signatures from all nodes. A robot's token was derived from the signing key, and now from the robot CA's. A robot named its list by its
signature, and now by its digest. An agent of release 3 still receives the list again when it changes nodes.

## What is inherent

A robot that has received no message since the removal is in the same state as one whose registry never removed that node, and that one must accept the node's
records from peers and archives without an uplink. Only an expiry could separate the two, and robots have no trusted clock. Until it hears, the removed machine
can make it run anything, and so also revoke the other nodes on it. For the same reason an archive of the removed node is refused: a robot cannot tell whether it was signed before the removal.

A node with an empty disk and a directory from before the removal is in that state too until it has joined, and a copy of a current node's directory is that node.

A robot that no snapshot has, whose certificate came from a revoked node, and that has no list from after that revocation, presents only what the removed machine can forge.
A restored registry refuses it until it has a site token.

## What remains by choice

- Lease grants are verified with retired and revoked keys, because a lease outlives both. A forged one needs an enrolled robot to present it, and only delays the site.
- A client without state that reaches no other node [accepts a removed node's certificate](bugs/commands-trust-a-removed-node.md) at an address that it was given, until a rotation and a new `ca.pem`.
- Directories from `--keys-from` that no node and no command has used are unknown to the cluster, so a removal does not revoke them until one does. [Neither a restore nor an upgrade revokes a key](bugs/keys-that-only-a-rotation-ends.md).
- A node with an empty disk ignores the numbers in its own directory until it has joined, because other nodes may not have started with them.
- A machine that was removed after a loss of writes, together with the key of a robot that has had no contact since that loss, [can revoke tokens and that site's robots once](bugs/removed-node-revokes-tokens.md).
- An agent of release 3 that enrolls after a removal accepts the node again from the next key change until the retirement.
- A leader of release 3 does not have its records signed again. Its upgraded followers refuse those of the removed node, and wait for the next release or the named rotation.
- Machines that release 3 removed under a reused name have number 0, like their successors, until a rotation or `cluster replace`.
