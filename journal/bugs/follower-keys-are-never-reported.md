# A leader did not report the key changes that a follower relayed

**Found by** an independent tester (a model).

**Symptom.** After a restore with outdated keys, a robot that had missed the latest change became the leader. A robot that had the change joined it. `keys rotate` then succeeded, and neither got another release.

**Cause.** Only a lease request states a robot's key changes. The leader applied the relayed one and kept its session, and its status report ended the wait for the follower.

**Fix.** A leader closes its session when a peer extends its chain. It keeps the lease, and its next request leads to the proof.

**Cost.** One more session in that case.

**Open.** A leader of release 3 keeps its session.

**Tests.** `TestLeaderProvesTheKeysThatAFollowerRelays`, `TestKnownIssueLeaderOfRelease3HidesTheKeysThatAFollowerRelays`.
