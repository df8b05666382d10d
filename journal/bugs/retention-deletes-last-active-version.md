# Retention deleted a robot's fallback

**Found by** an independent model's test.

**How it showed.** A robot ran v1 under the update lock while v2, v3 and v4 became ready, and then activated v4. A collection deleted v1.
v4 failed its check, the robot returned to v1, and `tag set` to v1 failed.

**Cause.** The registry remembered only the ready version that a report replaced, not the active one.

**Fix.** It also derives the replaced active versions of each reference: the last one that has not failed and, until a later one has passed its health
check, up to three before it. Reporting the fallback was rejected: it costs uplink bytes, earlier agents and leaders would omit it, and it
becomes the new version once that passes, while a rollback still needs the old one. A version that a robot ran only between two reports stays unknown.

**Cost.** One more reference and digest for each image of each distinct robot state in a site's record. No uplink bytes.

**Test.** `TestFallbackVersionIsProtected`.
