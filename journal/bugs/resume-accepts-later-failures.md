# A resumption accepted failures that nobody had seen

**Found by** an independent model's test.

**How it showed.** The candidate failed during a pause, with `--max-failures 0 --on-failure rollback`. `resume` raised the limit, and the tag moved. The fleet page's dialog said 1 robot, and forgave 3.

**Cause.** The limit was raised to the failures at the time of the request. A failure changes no sequence, so the page's condition did not notice it.

**Fix.** `resume` accepts the failures that the pause stored, or exactly `--max-failures`, and is refused with more. The page sends the number that it shows. `--on-failure rollback` applies during a pause.
A first version let no operator's pause acknowledge failures above the limit; that contradicted the manual, and the command prints them.

**Cost.** After further failures, `resume` needs `--max-failures`.

**Test.** `TestLimitsResumptionsSoaksAndTheStatusAgreeWithTheFailureModel`, `TestFailureDuringAPauseRollsBack`, `TestResumptionAcceptsOnlyTheFailuresThatThePageShows`.
