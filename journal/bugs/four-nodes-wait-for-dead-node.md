# Three of four nodes waited for the dead one

**Found by** an independent tester (a model), whose part was registry nodes.

**Symptom.** With one of four nodes dead, the restart of another stopped the registry until the dead one returned.

**Cause.** The recovery always assumed one voter less than the log had, because a leader may not have applied the last promotion. Three voters tolerate no absent report.

**Fix.** The log's final count applies if a later committed membership change proves that the promotion was applied, or if the node has recorded that every voter applied it (`cluster/voter_rule.go`).
That fact is permanent, because a Raft identity runs once. With that record, an absent voter whose removal is the last change counts as the additional voter that it was.

In the bounded model, simply dropping the assumption loses a write. So does trusting an uncommitted change, which a deposed leader may have appended; that shows only with an election.
With these conditions, it finds no loss for four or five nodes with one old disk (445 million states, with up to 6 membership changes, 2 recoveries or 1 election).

**Cost.** One more write of the recovery state after a change to an even number of voters.

**Test.** `TestThreeOfFourVotersRecover`.
