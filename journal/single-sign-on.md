# Single sign-on

A CI job had to store a token. Replacing it with a new token for each job would have broken four things that belonged to a token: the layer cache
(a repeated push read 2 kB from its source with the same token, and 9.1 MB with a new one), the right to delete, the audit log's actor, and the rights of a staged rollout.
The options below were compared on paper; only the chosen ones were built.

## The token

| Option | Result |
|---|---|
| Accept the ID token on every request | Rejected. Some last five minutes, edges limit the header to 512 bytes, and no commit could be conditional on it |
| A signed token that nothing stores | Rejected. One login could not be revoked, and the token would depend on which node keys are trusted |
| **A record in the table of tokens** | Chosen. Authentication, revocation and the condition of each commit stay one mechanism |

Its cost is bounded by pruning ten minutes after the expiry, and by limits for each identity and rule. Logins write no audit entry and no request record. A logout sets the
expiry, because a revocation stays for good and would displace one of the 1,024 that robots hold.

Rewriting thousands of tokens when a rule narrows does not fit into one transaction. A rule has a random grant ID instead, which its tokens and rollouts copy, and each commit is
conditional on the rule's revision. A counter would have started again after a deletion.

## Renewal

| Option | Result |
|---|---|
| Exchange the ID token again | Rejected. It has usually expired |
| The token renews itself | Rejected. Whoever finds it in a log or in Docker's configuration would have it for 12 hours |
| A new token for each hour | Rejected. Jobs, request IDs and running uploads belong to a token |
| **A separate secret extends the same token** | Chosen. The token is a hash of the secret, so the registry stores nothing more |

## The browser

The registry redeems the code, for the command too. A client secret thus stays on the nodes, and the robot's binary has `wisp login` without any library.
The key set of go-oidc fetches again for each signature that fails, which would let anonymous callers direct a node's requests at the issuer. A cache with a minimum interval replaces it.
An unknown key within that interval is a temporary error, so a job's retry finds a key that was just added.

## Restores

Suspending rules as the restore writes them would have missed a forced quorum, and robots return no deletions of rules. A rule records the counter floor instead, like a stage plan.
