# Refused agents repeated a TLS handshake every few seconds

**Found by** an independent model's test.

**How it showed.** A new robot with an expired token used 126 MB a day, one with the wrong CA 63 MB, a revoked one 47 MB, and one of release 3 at a site with an activation policy 22 MB.

**Cause.** The agent exited after a refusal, and systemd restarted it every 2 s. The other retries had limits of 10 s, chosen for an outage in which an attempt costs one packet.

**Fix.** The agent keeps running, backs off, and polls its token file. Lease requests after a refusal, and calls after `unavailable`, wait for a twentieth of the failure's duration.
Both end at 15 minutes only for a revoked or expired token, and otherwise within 45 s: a restoring cluster refuses tokens as unknown, and its robots must [return soon](long-restore-delays-registration.md).
A node answers every other request of a refused agent of release 3 with `overloaded` and such a delay. `unavailable` was rejected for that: an edge replaces the error, and the agent would retry every second.

**Cost.** The end of a lasting failure is noticed up to 5% later. An agent with a token of the wrong scope no longer exits.

**Test.** `TestRefusedAgentStatesTheCauseAndEnrollsWithANewToken`, `TestProportionalBackoffLimitsTheAttemptsOfADay`, `TestClientThatIsRefusedForLongDialsLessOften`, `TestRefusedAgentOfRelease3RarelyReconnects`.
