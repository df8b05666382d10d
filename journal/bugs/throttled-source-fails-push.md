# A throttled source failed the push

**How it showed.** `wisp push docker://` failed after 4 s of the status 429 or 503, and after a token had expired at a registry that answers that with 400.

**Cause.** The registry library makes three attempts, ignores `Retry-After`, and renews a token only after a challenge.

**Fix.** A transport below the library repeats such a request for 2 minutes. It repeats a refused connection only to a host that has answered before, so a wrong address still fails at once,
and so does a `Retry-After` beyond the 2 minutes. After the status 400, the request is made once more with a new token.

**Test.** `TestRemoteRequestsOutlastAnOutage`, `TestRemoteSourceRenewsATokenThatIsRefusedWithoutAChallenge`.
