# A read-only disk started a corrupt file

**Found by.** An independent model's test.

**How it showed.** After ext4 had become read-only, `wisp verify` found a corrupt file. `wisp run` then started it, and `wisp status` showed nothing.

**Cause.** "Intact" was a stored fingerprint, and "damaged" needed a rename or a marker, which the disk refused.

**Fix.** A marker that the disk refuses goes to `/dev/shm`, which unlike `/run` an agent without root can write. That reports the damage, but a container or the access verifier
may not see it. So no process trusts the fingerprint file while it cannot be opened for writing, and a full disk that refuses a marker has that file truncated.
The last check of a start also read the page cache, which could overrule a mismatch on the disk. It now reads the disk.

**Cost.** Each start on a read-only disk, or through a read-only bind mount of the data directory, hashes its image.

**Test.** `TestEveryProcessRefusesCorruptionThatAReadOnlyDiskCannotRecord`, `TestEveryStartMakesTheSameDecision`.
