# A stalled S3 response hung a restore

**Found by.** An independent model's test.

**How it showed.** A gateway stopped in the middle of one response and kept the connection open. The restore printed nothing for an hour. `503 SlowDown` ended a backup after 3.5 s.

**Cause.** Three attempts shared one total timeout, and nothing limited the time without progress. The library gives up after ten attempts, at most 1 s apart.

**Fix.** Each connection has an idle timeout of a minute, which a byte in either direction resets. Reads, uploads and listings are repeated after it, and after `SlowDown`, with a backoff for five minutes. A refused connection is not, because it usually is a wrong endpoint.

**Cost.** A stall still takes a minute. A response that breaks off three times ends the command.

**Test.** `TestStalledOrThrottledResponseIsRequestedAgain`.
