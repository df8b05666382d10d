# The JSON API and webhooks

## API

| Option | Result |
|---|---|
| Accept JSON on every CBOR route | Rejected. It would publish about 80 routes, with fields that exist only for mixed releases |
| A REST framework with its own handlers | Rejected. Scopes, repository patterns and duplicate detection would exist twice |
| **A table of operations that convert their input and call a route's handler** | Chosen. An operation is one line, and cannot have another scope than its route |

The rollout commands had logic in their flag handling: which fields a node of release 3 refuses, and the defaults of stages. It is now `protocol.RolloutRequest`, which
both fill. Its fields are pointers, because an empty selector from an unset variable must fail instead of selecting more.

An idempotency key is hashed with the token and the decoded input. With the key alone, a script that reuses its job's ID for a start and a later pause would
have got the start's result for the pause.

Tags contain slashes and colons, so they are parameters and not path segments.

## Events

The audit log already has each change in its transaction, but as text, and its keys are ordered by clocks. Events have their own table, ordered by etcd's revision, so no
counter makes two tags conflict. A revision means nothing after a restore, so clients get a random ID as their cursor, and are told if it is unknown.

Only the Raft leader sends. A lease for each webhook would need an expiry, and two leaders only repeat an event, which receivers must handle anyway.

One event for each failed report would be 300 messages for one bad build, and would make each site's write conflict on a counter. `robot.failed` is derived
from the stored totals instead, with a marker in the same transaction.
