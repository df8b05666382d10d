# A removed node stayed ready with an external etcd

**Found by** an independent tester (a model), part: operator's tools.

**How it showed.** A node that ran or was paused during `cluster remove` answered `/readyz` with 200 and accepted sessions, but failed every OCI pull.

**Cause.** A node checked its own membership only at its start. With the embedded etcd, a removal also ends its quorum.

**Fix.** A node that its list of nodes lacks refuses new requests as unavailable, so clients use another.

**Cost.** None.

**Test.** `TestRemovedNodeRefusesRequestsOnExternalEtcd`.
