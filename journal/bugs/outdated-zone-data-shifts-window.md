# Outdated time zone data shifted windows

**Found by.** An independent model's test.

**How it showed.** A node without a tzdata package ended a window in Vancouver an hour after another node did.

**Cause.** Go prefers the machine's files, and its own copy was release 2025c.

**Fix.** Nodes embed release 2026f, and accept only its names. Names such as `posix/Europe/Berlin`, which earlier releases stored, still come from the machine.

**Cost.** A change of a country's rules needs a new release of Wisp, after `scripts/update-time-zones.sh`.

**Test.** `TestZoneDataOfTheMachineShiftsNoWindow`, `TestOnlyIANANamesAreNewTimeZones`.
