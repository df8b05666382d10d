# Robots are stored by their keys

## The problem

A robot's identity was its key, but its record was stored under `SITE/NAME`. A wiped robot that took its name back therefore had to move the former record,
retire its token and link it, and one enrollment could write 40 records of other keys. Each wrong guess about which disk replaced which damaged another robot
([new-robot-evicts-running-robot](bugs/new-robot-evicts-running-robot.md)), and each missing link spared a disk in a revocation
([revocation-spares-removed-disk](bugs/revocation-spares-removed-disk.md)). The only evidence was a digest of MAC addresses, host name, `--name` and path, so a new
disk with a new name, or with a new adapter at another site, looked like another robot, and a clone with equal MAC addresses like its original.

## The design

There is one record for each key, and a request that a key signs writes only that record and that key's tokens. The record states what the robot has claimed:

- A name, with a generation above that of every other key that has had the name.
- A store location, with the highest generation there, or the next one if the store is new.
- Its earlier claims, but only those that concern another key, and at most eight.
- Its machine: a hardware ID for each source and up to four MAC addresses. The first ID of each source stays, so a stolen robot cannot replace the ID that its other disks have.

Listings derive the rest. A key whose name or store has a higher generation elsewhere is superseded: it is not listed, but its record and token are untouched.
Leases and reports name robots, so its sessions are refused until it renews, which needs only its key and always succeeds. Agents of release 3 already react that way.

A location that more than four active robots have identifies no machine, so a new store there supersedes nobody. The first version lacked that limit: with 3,000 robots at one
location, one enrollment unlisted them all, and a rewrite of its record took 2.7 s in the index.

A record with a followed tag, a hardware ID and two adapters takes 213 bytes with its key (`TestRecordOfARobotIsSmall`), so 21 MB for 100,000 robots. Tokens and request IDs are separate records, as before.
Converting 100,000 records took 15 s in one run on a heavily loaded machine, and 25 s when each batch first waited for the mirror.

## Options

| Question | Options | Choice |
|---|---|---|
| Who holds a name? | A table from names to keys; unique names that are never reassigned; generations | Generations. The table costs a second record for each robot, and a robot would again write what belongs to another. Unique names break the promise that a wiped robot keeps its name |
| What orders two claims? | etcd revisions; clocks; a counter for each name and location | Counters. A restore loses revisions, and no promise may depend on a clock |
| Two enrollments take one name at once | Let the loser renew; a lock for each site; 1,024 lock records | The last. Thirty robots with one host name would otherwise start with equal names and restart. A lock for each site serializes unrelated names |
| A superseded key's token | Refuse it everywhere; refuse only sessions | Only sessions, which also covers downloads. A check in each authentication would need a second mirror to be current |
| Where do converted records go? | A new table; the same table | The same. Two tables have two watches, so a node could see the deletion before the write, and a collection in between would miss the robot's versions |
| Beside nodes of release 3 | Write both formats; refuse enrollments; write only theirs | Only theirs, in `robot_release3.go`, which still displaces other records. They ignore a second format, so it would be stale |

Hardware IDs are not stored in that phase. Release 3 keeps unknown fields when it rewrites a record, also when it gives the name to another key, so the new robot would inherit the ID.
The answer says that nothing was stored, and the agent repeats it at its next start. The links that release 3 wrote stay in the converted records, because the claims behind them are lost.

## Hardware IDs in a revocation

Revoking every key with the robot's hardware ID was rejected: firmware often has placeholders, or one value for a whole series, and several agents can run on one machine.
The agent drops known placeholders, but no list is complete. Listing such keys without revoking any was rejected too, because it leaves the default unsafe.

One machine runs one disk at a time. So the ID selects nothing if any two of its keys give evidence against that (`spansSeveralMachines`), and otherwise selects the keys
that have not been used since the named one first enrolled. The holder of a stolen former disk can change neither time, so the ID does not select the present disk.
Whatever stays valid and shares a fact with the robot is listed, with its command. That includes a spare disk that ran in between, a follower's disk that was replaced before its site
reported it offline, and a disk whose last contact a restore has lost: a wrong revocation locks a robot out, and the listing does not.
Contact times come from the nodes' clocks. A wrong one can move a key from the revoked to the listed ones, or the other way.

A store location is stronger evidence, and needs no times: all inactive keys at the named key's location are revoked. If a former disk has taken its entry back on the same machine, that includes the later disk.

## What the first version got wrong

An independent tester (a model) found these.

| Fault | Cause | Now |
|---|---|---|
| A revoked earlier disk enrolled again with its former site's token | Only the named key counted as a holder of a site token | Each revoked key does, for its last site, with its own mark that this is done |
| A copy of a release 3 disk shared its original's entry | Its disk had no ID to compare, and the registry discarded the contradicting one without saying so | The registry refuses the request and writes nothing, and the agent takes a new key. Whichever copy reports first keeps the entry |
| After `--hardware-id-file` was set, a wipe gave a second entry | The agent compared IDs by source, but sent none | Both use `protocol.HardwareIDs` |
| A revocation locked out another machine, or the present disk | Overlap was tested only against the named key, and disks were ordered by last use, which a thief decides | The rule above. Ordering by first enrollment alone was rejected: the older disk may be the present one |
| Reboots and a rename listed a wiped disk again | The location had the boot ID despite a hardware ID, and each boot added a claim that only repeated the current name | Such a claim is dropped. Replacing the boot ID by the hardware ID was reverted: robots of a series with one ID then unlisted each other, and `rollout wait` succeeded without one. A stale entry is the safer error |

## What is inherent

**Exact copies.** An agent's messages are a function of its disk, its configuration, the identifiers that it can read, and random numbers. A copy for which the first three are equal
sends, with the same probabilities, what the original would send after a restart. Any rule that gives the copy a new key at its start therefore also gives one to a restarted original.
A counter that the registry advances at each start would expose the second copy that connects, but equally a robot whose disk was restored from an image, which sends the same requests and must keep its one entry.
Only running at once distinguishes copies, and both the LAN and the registry detect that. `TestKnownIssueCloneWithoutAnyDistinctHardwareSharesTheEntryOfItsOriginal` shows the limit.

**A disk without a common fact.** If the machine has no hardware ID, or the earlier disk never reported it, a new disk with another adapter and name sends what a new robot sends. No rule can revoke one and spare the other
(`TestKnownIssueRevocationMissesADiskWithoutACommonFact`). A disk with only an adapter in common is listed by choice, because adapters move between robots.

**An unknown duplicate ID.** Two machines with one ID, of which the first was last used before the second enrolled, and whose other keys prove nothing, send what one machine with a new disk and adapter sends.
The revocation then covers both, because a missed disk is the worse error, and prints both keys. The first machine must enroll again with a new key
(`TestKnownIssueRevocationCoversAnotherMachineWhoseEqualHardwareIDLeftNoEvidence`). `--hardware-id-file` on both machines prevents it.

## Not changed

Whether a report lists a removed robot again concerns the age of reports, not identity ([running-removed-robot-is-listed-again](bugs/running-removed-robot-is-listed-again.md)).
