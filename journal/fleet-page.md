# The fleet page, the audit log and automatic pauses

## The page

Trying release 1's page as an operator showed "2 / 3" and no name for a stopped robot, no search, 905 px of width on a 390 px screen,
and raw JSON for good after a site token or a lost quorum.

| Question | Options | Choice |
|---|---|---|
| Rendering | JSON and a client-side table; on the server | On the server, with the 100 most urgent rows of each table and a search. The JSON of 100,000 robots is about 70 MB |
| Refresh | `meta refresh`; a script | A script that replaces `main`. `meta refresh` stops at the first error page and drops the focus |
| Login | A form and a cookie; HTTP Basic | Basic, which scripts and `curl` already use. A token of the wrong scope gets 401 instead of 403, so the browser asks again |
| Logout | None with Basic; replace the cached password | The script logs in once with a password that only the logout accepts. Only Chromium is tested |
| Cost of a release | Sum the plans' sizes; subtract the meter's value at the release | The meter, because it includes retransmissions and repeats. It also includes other tags, and the label says so |

The tests found a table 1,096 px wide in a 1,000 px window, so the narrow layout starts at 72 rem. A screenshot showed that the
notice of an outage scrolled out of view; it is now sticky.

## Stages and actions

| Question | Options | Choice |
|---|---|---|
| What an action is conditional on | The candidate's digest; the tag's sequence | The sequence. A rollback, a restart of the same candidate and a completion can all leave the digests that the page showed, and the sequence already identifies a state for `tag set`. The cost is a refusal when a stage begins under an open confirmation |
| A condition that release 3 cannot ignore | A new field; a second route; the action inside the condition | The last. Release 3 drops an unknown field and would roll back. It refuses the placeholder action, and a second route would need its own scope, barrier and isolation tests |
| A lost answer | The sequence alone; an idempotency key too | Both. With only the sequence, the repetition of a successful rollback would be reported as refused |
| Where the confirmation lives | In `main`; a copy outside it | A copy, with the request that the server encoded. A refresh would otherwise change the versions under the pointer. A sequence can exceed a JavaScript number |
| Waiting and selected robots | One table for each; filters on one table | Filters. Each site's cached summary counts them, so a page reads the robots of at most 100 sites, and 1,000 downloading robots hide no waiting one |
| "Rolled back" | A field in the tag's record; the replayed log | The log already has each action, so no format changes. For a tag that is still in the format of release 3, the page replays its history |
| A selected digest during a refresh | Skip the refresh; patch the DOM; select it again | Select it again, in the row with the same ID. Skipping leaves old data unmarked, and patching can put another digest under the selection |

The chart used the first report of a digest, which precedes a lock, a window and the health check. The time is now that of the report that ends them.
The status for a token with one site had dropped all pins, so its page named the wrong target for a pinned site.

`BenchmarkPage` (100,000 robots in 50,000 sites, a soak of about half of them, 6 cores of a loaded machine, 5 requests each): overview 263 ms,
one site 170 ms, search 437 ms, a selector that matches every robot 670 ms. The soak's count reads every selected robot, also for the page of one site.

## The audit log

An entry written by each handler would be forgotten by the next new handler, and the OCI API reaches tags through other code than
`wisp push`. `Commit` therefore adds the entry whenever a token's request writes one of nine tables. A refused or conflicting
transaction writes none, with no code for that case.

One limit for all entries would let enrollments, or a stolen push token, displace the record of an admin's change. Each scope has its own.

## Pausing a failing rollout

Pausing in the handler of a report loses the pause if the node then crashes. Each node instead notes failures as its copy of the
site records changes, which at a start includes all records, and the first to commit the pause wins. `expand` checks the failures
itself, because it can arrive in the second before the pause.

Release 1 counted a robot whose health check was still running as having reached the candidate. By reading, a pause would then leave
the broken build at every site that was checking it, so only ready robots count now.
