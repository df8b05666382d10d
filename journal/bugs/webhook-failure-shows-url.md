# A webhook's failure showed its URL

**Found by.** An independent model's test.

**How it showed.** A receiver redirected to its own path with an invalid port. `wisp webhook list` and the log then had that secret path.

**Cause.** Only the URL around the client's error was removed. The error itself quotes hosts and parts of the response.

**Fix.** A failure is the status, or one of five fixed classes. The request goes to the transport, which never reads `Location`.

**Cost.** A TLS failure names no detail.

**Test.** `TestFailureQuotesNeitherTheURLNorTheResponse`.
