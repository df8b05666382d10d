# A source's restart behind a proxy failed a push

**Found by.** An independent model's test.

**How it showed.** While a TCP proxy without a backend accepted and closed connections for 10 s, a push from a `docker://` source failed with `EOF`.

**Cause.** Of all network failures, only a refused connection counted as an outage.

**Fix.** Every network failure of an origin that has answered before is repeated for 2 minutes. A certificate's error is not.

**Cost.** A push whose source disappears for good fails after 2 minutes instead of 4 s.

**Test.** `TestRemoteRequestsOutlastARestartBehindAProxy`.
