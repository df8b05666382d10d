# Keys that only a rotation ends

**Found by.** An independent model's review of the documented limits.

**How it showed.** Three kinds of directory can still sign tags: those of the old cluster after a restore, unused ones from `--keys-from`, and that of a removed node of release 3. Only the last is partly fixed.

## The old cluster's machines

**First attempt.** The confirmation revoked every key number below those of the restored nodes. A robot that had enrolled after the snapshot, and was off during the restore, was then refused for good
with `is not enrolled in this registry`. `TestRobotThatTheSnapshotLacksReturnsAfterTheConfirmation` shows that, and the change was removed.

**Why.** That robot has only a certificate from an old node, and so has whoever holds the old machine. The registry accepts both or neither. Every restore can have such robots, and a lost machine is
rarely a stolen one. The same holds for the withdrawals that robots return, and for archives, which old nodes have signed. Only the operator knows when the robots have returned, and a retirement is that statement.

**Second attempt (df779d95), reverted.** The confirmation superseded the old keys: robots, archives and commands treated them as revoked, but the registry still accepted the certificates, lists and records that they have signed.
That voided all archives at each restore, and [a later restore with earlier directories or secrets reached no robot](restore-into-superseded-keys.md).

A later test found that attempt incomplete too: the registry applied a list of a superseded key in full, so an old machine could revoke the current nodes. It still can. Limiting such lists as for removed nodes
needs the registry to know the old keys, and a restore into the existing directories has no old keys at all.

**Rejected.** An option of `backup confirm` that ends the old keys would be a second form of the rotation, and change no default. Nor can the registry ignore a returned list that revokes a running node:
a restore from outdated secrets can give that node the key of a removed machine, and the honest list that says so has the signature of an old machine too.
An independent review agreed that only a rotation ends the signatures of old machines and of the shared key. It proposed to hold the revocation of a running node until an admin accepts it. That is not built:
uninformed robots would trust a removed machine's key meanwhile, and the old machine could still stop releases by revoking tokens and robots.

**What no fix can cover.** By the argument above, an old machine can still pose as a robot that the snapshot lacks: it can read that site's images, and return revocations.
If both the secrets and the snapshot precede a machine's directory, its number is that of a new node or a spare one, as below.

## Directories from `--keys-from`

The command has no cluster to ask, and its source may be read-only or one of several copies. Its numbers are therefore a function of that copy: two uses give equal keys, and an unused
directory has exactly the numbers that the next restore takes. Revoking unclaimed numbers would revoke that restore's nodes, and robots would refuse them. A random choice among 24 spare keys makes
two sets of three nodes overlap in a third of the cases, and no removal could know it either. Such a directory is as secret as the copy from which it came.

Could robots accept only the numbers that the cluster has in use? They must also follow a restore, for which the lost cluster can announce nothing. An unused directory is byte for byte what that restore
would start with, so a robot that refuses one refuses the other. A rotation ends it.

## The shared key of release 3

All nodes hold it, and robots accept no other. It can be withdrawn only after each remaining node has a key that the removed one lacks, and robots accept a new key only from the offline
update key. For agents of releases 3 and 4, every fix therefore needs the offline secrets, as a rotation does.

An earlier version of this entry claimed that for all agents, because the removed machine has whatever the others have. That is wrong: each node of release 3 has its own TLS key.

**Partial fix.** A removal now revokes that certificate, by a number that is derived from the node's name, in the table and lists that revoke other nodes. Upgraded robots and commands refuse it, so the machine can no longer
answer at its old address, receive tokens, or serve tags. Its signatures still reach a robot through a peer or an archive, and it can still return revocation lists to the registry.
A fingerprint instead of the name would miss nodes that died before their upgrade. The cost: a directory of the same name that release 3 wrote for a restore counts as revoked, until `wisp cluster replace`.
Release 3 has no such command, so a return to it needs other names. An independent model's test found that, and that a forged list could revoke the numbers of the coming rotation:
the registry now ignores unassigned numbers, and robots all of them after the retirement.

Two designs for the signatures were worked out, but not built:

| Design | Obstacle |
|---|---|
| Nodes derive signing keys from their TLS keys, and a list hands the trust over to those | A restore of an earlier snapshot does not know of the handover, and directories from `--keys-from` have only the shared key, so robots would refuse both. Earlier agents drop a second signature when they relay a record |
| The command, which has the secrets, sends the nodes a new shared key | Their directories keep the retired one, so a restore onto them reaches no robot unless they are copied again, which is the rotation |

Both turn a documented recovery into a fleet without releases, as the reverted attempt above did.

`cluster remove` and `replace` name it. Making `cluster status` fail until then would protect nothing, and would break the health check between the rotation's own restarts.

**Test.** `TestKnownIssueRestoreRevokesNoMachineOfTheOldCluster`, `TestKnownIssueMachineOfTheOldClusterRevokesTheRestoredNode`, `TestRobotOutlastsARepeatedRestoreThatAnotherRobotReports`,
`TestKnownIssueUnusedDirectoryForARestoreCanSignTags`, `TestKnownIssueRemovedNodeOfRelease3KeepsTheSharedKey`, `TestRobotsAndCommandsRefuseARemovedNodeOfRelease3`, `TestClusterOfRelease3GetsOwnKeysWithItsFirstRotation`.
