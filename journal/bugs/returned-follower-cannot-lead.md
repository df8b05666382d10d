# A returned follower never replaced a leader without an uplink

**Found by.** A developer (a model), by reading.

**How it showed.** A follower was removed, returned and was listed again. Its leader then lost the uplink. The follower reached the registry, but the site got no release in 90 s.
The follower's daily check for revocations was refused too.

**Cause.** A removal disables the robot's token until it renews its identity. It did so after a refused session, but a follower opens one only after a
successful `lease/check`, whose refusal started no renewal.

**Fix.** That refusal starts a renewal too.

**Cost.** One renewal, which delays the takeover until the follower's next check.

**Test.** `TestReturnedFollowerReplacesALeaderWithoutUplink`.
