# The fleet page switched tags and omitted robots

**Found by.** An independent model's test in a browser.

**How it showed.** A refresh showed another tag, with its Roll back button, once that had the most followers. Only three robots that blocked a stage were named, with no count. "Selected" omitted staged sites. A rollback's result took 15 s, and the reason for a disabled button was a tooltip.

**Cause.** A refresh repeated the URL, which named no tag. The others were omissions.

**Fix.** A refresh names the tag that the page shows. The page lists all 20 blockers that the registry names and counts the rest, and refreshes 2 and 5 s after a change. Failures are deleted with their rollout, so after a manual rollback only the events name those robots; that stays open.

**Cost.** Two more requests after each change.

**Test.** `TestRefreshKeepsTheTagOfThePage`, `TestPageCountsAllBlockersAndExplainsARefusedRollback`, `TestPageShowsStagesAndFiltersRobots`.
