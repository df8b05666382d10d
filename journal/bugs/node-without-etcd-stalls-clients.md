# A node without its external etcd held requests

**Found by** an independent tester (a model), whose part was the check of clients' records.

**Symptom.** A node that was cut off from etcd held each request for 30 to 60 s.

**Cause.** It remembered no failure, so each request ran all its attempts.

**Fix.** It refuses requests once [no endpoint has answered](hung-etcd-member-stops-registry.md) for 3 s, like a node with an embedded member.

**Cost.** An etcd whose reads all take over 3 s counts as down.

**Test.** `TestNodeWithoutExternalEtcdRefusesRequests`.
