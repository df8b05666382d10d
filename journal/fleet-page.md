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
