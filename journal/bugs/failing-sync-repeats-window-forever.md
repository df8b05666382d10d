# Failing syncs repeated a window without end

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A site's only robot had ext4 on a full thin-provisioned device. 17.6 MB crossed twice in 40 s, and no status showed a stall.

**Cause.** A failed sync discards its segments, but only a [failed probe](unsyncable-disk-takes-lease.md) stopped the download. The probe ignored `ENOSPC`, and its one byte may be synced although segments are not.

**Fix.** A failed sync of segments itself stops downloads, for 30 s that double up to 90 s. `ENOSPC` in the probe prolongs that. A first failure that the probe shows too ends as soon as the probe succeeds.

**Cost.** One transient failure delays a lone robot by 30 s. The first limit was [too long](recovered-disk-waits-for-backoff.md).

**The remainder.** A disk that passed every probe and failed for segments still cost a window in 90 s. A larger probe would only move that limit. The segments of a failed write or sync
now stay in memory, up to 4 MiB, and downloads resume only once those very segments are synced.

**Test.** `TestFailedSyncRepeatsNoSegmentAlthoughTheProbeSucceeds`.
