# One hung member of an external etcd stopped pushes

**Found by** an independent tester (a model), whose part was the check of clients' records.

**Symptom.** With one follower's disk frozen, pushes through most nodes hung indefinitely.

**Cause.** The member kept its connections, so the watches on it stayed open without events.

**Fix.** A node probes each endpoint with a linearizable read, uses only those that answer, and closes all watches and attempts when one stops answering (`cluster/external_health.go`).

**Cost.** One connection and two reads a second for each endpoint. All mirrors reload when an endpoint fails.

**Test.** `TestWatchesLeaveAHungMemberOfExternalEtcd`.
