# A new key under the former ID refused logins

**Found by.** An independent model's test.

**How it showed.** After a provider had replaced its key without a new ID, valid logins failed for up to five minutes.

**Cause.** Only an unknown ID fetched the keys again.

**Fix.** A wrong signature does too, within the same limit of one fetch in five seconds.

**Cost.** Each ID token is verified twice.

**Test.** `TestNewKeyWithTheFormerIDIsAccepted`.
