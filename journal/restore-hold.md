# A restored registry waits for a confirmation

**Problem.** A restore published the snapshot's tags at once. Robots then activated a version that had been rolled back since, and a pull token
or robot that had been revoked since could read. The backup is the same whether or not those events happened, so no rule can recover them.
Only the operator knows, and the robots that saw them.

| Option | Result |
|---|---|
| Suspend pull tokens and robots like push tokens | A suspended robot cannot return its revocations or report its version, so the operator has nothing to review |
| Let robots refuse a version that they have stored as withdrawn | It misses pins, robots that were off, and agents of release 3. It also makes a deliberate return impossible |
| End the wait by itself once some robots have reported | The robot with the revocation may be off |
| **One stored hold that the operator ends** | Chosen. It costs one command, and until then no robot updates |

**Design.** The first step of a restore writes `restore/hold`. Writing it in the last step is too late: a robot that has registered with the empty
cluster already watches its tags, and receives each record as the restore writes it. The record is local to the cluster, so a backup of a held
or confirmed registry has neither state, and every restore starts its own hold.

The router refuses by the scope of the route, so a new route is covered without being listed. Only the two routes for public keys are exempt.

A session stays open, and its tag watches start only after the confirmation. Holding back the message of a running watch would have been wrong: it
would deliver the snapshot's record first, and the operator's correction second. The uplink policy carries the reason, because agents of release 3
already stop their downloads for it.

A stream of credits outlasts that refusal. One that was opened on the empty cluster, over TCP or UDP, received restored parts during the hold: the uplink policy only asks a leader to stop.
Each credit now repeats the check, as it already did through an edge (`TestHoldAppliesToStreamsThatWereOpenBeforeTheRestore`).

**Wrong guesses.** The first version refused robots with a retryable code. An agent without a tag record then repeats its read every few seconds
for the whole hold. After a definite refusal it waits for its session. Sending the reason as a tag conflict would have shown it on agents of release 3,
but only a later record clears a conflict, and none comes for a tag that the snapshot lacks. Those agents show the reason only if they have no record of a tag, or a download.

**The registry's own decisions.** The router covers what clients request, so each background job and session message had to remember the hold, and
[most did not](bugs/unconfirmed-restore-acts-on-the-snapshot.md). They now share `CheckConfirmed`.

**Updates of the lost history.** An independent tester (a model) had a robot download half of a version that was released and rolled back after the snapshot. After the
confirmation the robot finished and activated it, as it does with any superseded update that no rollback follows. Each record now has the counter floor, and a
`RollbackSequence` of at least that, which agents of release 3 obey too. The store counts the versions that it had yet to activate as withdrawn, and keeps the withdrawals that it knew.

| Option | Result |
|---|---|
| List running downloads in `--dry-run` | It misses robots that are off, and leaves the fix to the operator |
| Mark only the republished record | A push during the hold replaces it, and a tag that the snapshot lacks has none |
| The exact range of lost sequences | Each further restore adds a range. The floor alone costs one cancelled update that was superseded anyway |
| Count every earlier version as withdrawn | No robot would have a fallback after a restore |

**Withdrawals that only other robots know.** A robot that was off during a rollback kept the withdrawn version as its fallback if the snapshot lacked the rollback too.

| Option | Result |
|---|---|
| Add returned withdrawals to the tag's log | Every site gets a new sequence for each, and a robot's request would change a tag that the operator has reviewed |
| Add them to the signed record at each read | One sequence would have several records |
| **Keep them in a table of their own, which only `tags/withdrawals` reads** | Chosen. Robots already ask that route after a gap, and a loss of writes is one more gap |

The evidence is the registry's own signature, so a stolen robot cannot invent a withdrawal. It can replay one that had ended, which costs at most a fallback.
The answer of that route used to end a withdrawal that the robot knew and the restored registry did not. It now ends only doubts.

**What remains.** A version that was active on a robot stays its fallback if, when that robot reconnects, neither it, the snapshot nor any robot that has connected knows of its withdrawal.
Nothing reachable has that fact. A robot without a site does not ask, because it may get all its records from archives, and would then have no fallback. `--dry-run` shows the version while it runs.
An agent of release 3 can still activate a version that it had downloaded completely, which `--dry-run` shows too. An operator can confirm without repeating a revocation that no robot has returned. `--dry-run` lists the pull tokens and the
robots that have not reported, but cannot know which of them were revoked.
