# Short outages between builds prevented every update

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** None of 8 builds was installed after 51 MB.

**Cause.** Any stall cancelled an update whose tag had moved, although the next version needs the same uplink.

**Fix.** An unreachable registry cancels nothing. Robots switch only if the running version fails three times while the session with the registry lasts.

**Cost.** None.

**Test.** `TestOutageCancelsNoUpdateButARefusalDoes`.
