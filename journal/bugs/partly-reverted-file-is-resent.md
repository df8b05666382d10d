# A partly reverted file was sent again

**Found by.** An independent tester (a model), in the part "storage".

**How it showed.** Build 2 replaced half of a 20 MiB file, and build 3 returned to that of build 1 with one changed byte. It cost 10 MB.

**Cause.** [Earlier versions](reverted-file-ignores-held-version.md) were compared only if the nearest had a similarity below a quarter.

**Fix.** For a file of 1 MiB or more, the threshold is seven eighths. Smaller replaced parts still cost what changed since
the nearest build: always comparing would keep sites with different histories from sharing a plan.

**Cost.** Sites with different histories share fewer plans.

**Test.** `TestPartlyRevertedFileUsesItsEarlierVersion`.
