# Damage that the access verifier found marked no other container

**Found by** an independent model's test.

**How it showed.** A start with `--verify-on-access` quarantined a corrupt file. Another container kept reading it, and was neither reported nor restarted.

**Cause.** The verifier's root directory was the store, so it saw neither the instances nor the markers in `/dev/shm`.

**Fix.** Its root is a tmpfs that also has the data directory, `/run/wisp-instances` and `/dev/shm`, without their submounts, which could keep the verifier alive.
A marker that the agent expands later was rejected: it needs a clock to tell which instances are older than the quarantine.

**Cost.** Four more mounts for each verifier.

**Test.** `TestDamageThatTheAccessVerifierFindsMarksTheOtherMounts`.
