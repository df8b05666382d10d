# A robot without an uplink could not confirm withdrawals

**Found by** a review of the known issues.

**Symptom.** A robot that had missed over 128 withdrawals, and reached only its leader, kept a failing version instead of its fallback.

**Cause.** It called `tags/withdrawals` only directly.

**Fix.** After a failure it asks through the leader. The registry signs that query with its result, because a peer could otherwise release a withdrawn version. A replayed result has an older sequence, and is ignored.

**Cost.** The relay follows a failed direct call, which can take 25 s. It needs a leader and a node of this release.

**Test.** `TestRobotWithoutAnUplinkReadsMissedWithdrawalsThroughItsLeader`, `TestRelayedWithdrawalResultCountsOnlyWithTheProofOfItsQuery`.
