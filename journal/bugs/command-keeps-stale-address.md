# Commands failed during a restart of the registry

**Found by** an independent model's test.

**How it showed.** A push dialed only the former address of a restarted pod for 20 s. A first `wisp pull` failed at once while all nodes refused connections.

**Cause.** A name was looked up again only after a minute. The enrollment of a command used a daemon's settings, which give up after two dials; every other command already retried.

**Fix.** A failed address causes a lookup, at most every 2 s. A command without an enrollment retries that for 20 s.

**Cost.** One lookup for each failed dial of a name.

**Test.** `TestNameIsLookedUpAgainAfterAFailureOfItsAddress`, `TestFirstPullRetriesWhileAllNodesRefuseConnections`.
