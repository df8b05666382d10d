# A model of histories and forced quorums

The model of Raft is too large to take epochs too, and it restates the rules. So a second one, in the tests of `internal/registry/cluster`, uses the same checker
with atomic commits, joins and fences. It calls the product's functions to normalize reports, choose a pair and a lineage, accept a log or a source, and count voters.
The steps around them are restated.

Only an override that is established after a write may discard it, and no node may serve an epoch that it knows to be superseded. With three nodes and up to
two recoveries, no search broke either. Each guard is needed:

| Without | Counterexample |
|---|---|
| Histories | Real disks that are mounted one at a time join the empty cluster; a disk from before a restore has the newest log |
| Epochs | The forced node restarts, and joins the returning pair |
| The epoch check of a recovery | A pair that knows of the override serves again |
| The epoch of the own log | The forced node loses its stored state, and joins the pair |
| The clock | Two overrides get one epoch, and replace each other |
| Provisional logs | Nodes give up their logs for an override that is not established |
| The position of a withheld log | An older log wins beside one rolled-back disk |
| The end of a withheld pair | One rolled-back disk revives the pair |
| The check of a source's counter floor | A node joins a failed override of release 2 |
| Withholding the log of such an override | It is the newest log of the next recovery |
| The revision of that log | It is withheld, although the other copy of a write was rolled back |

Not modeled: progress, removed nodes, damage and earlier releases, except for their failed overrides. Five nodes exceeded 3 million states with one override, and that search was not finished.

## A suspicion that loses nothing

**Two nodes can lower each other's format version.** During an upgrade from release 1, two nodes that have a quorum but cannot query each other do so about once a second.
A lower version only keeps the upgrade incomplete, which is right while a node cannot tell what the other runs. The next round after the link returns completes it.
