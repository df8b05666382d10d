# Invalid authorization codes delayed all logins

**Found by.** An independent model's review.

**How it showed.** One anonymous caller could use up a node's five codes a second.

**Cause.** All callers shared one limit.

**Fix.** An address whose code failed within a minute can use only the upper half of the burst. A limit for each address was rejected: behind a load balancer all callers share one, which fewer requests would then block.

**Cost.** Behind a load balancer that hides addresses, a flood still delays logins.

**Test.** `TestInvalidAuthorizationCodesDelayNoOtherClient`.
