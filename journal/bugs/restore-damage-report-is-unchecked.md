# Fault runs believed a restore's damage report

**Found by** the [review](../fault-runs.md#damage-clocks-and-fleet-changes) of 1419e5b.

**Symptom.** A restore could have dropped every version after any damage, and passed by naming them all.

**Cause.** The harness audited only the versions that the restore did not name. Also, few cases of `backup-damage` restore a corrupt object: with the new check,
21 cases did not expose a build that names every version.

**Fix.** The harness walks each named version in an intact backup, and `restorable-backup` fails unless it references the corrupted file. Pulling the version
would prove nothing, because the restore deletes it. In the schedule `backup-object-damage`, every case has a corrupt object. The product passed 20 cases from seed 7.

**Cost.** None.

**Test.** `wisp-lab mutate damage-attribution` detects that build in its first run.
