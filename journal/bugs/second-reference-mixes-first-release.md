# A second reference named a release that lacked its files

**Found by** an independent model's test of the fix of start-script-mixes-first-image.

**How it showed.** After a wipe, a release's files did not fit. A second reference, without a directory, had the same release, and the manual's script started it beside the old files.

**Cause.** Version names were withheld by reference, but all references share them.

**Fix.** No reference names the ready or active version of one whose starts are refused. A reference with a directory owns the names that it shares, so the registration after its rename adds them.

**Cost.** Meanwhile the other reference starts only by its tags, and its hook fails if it needs a version name. If it has the release first, its names remain until the registration
that follows the first reference's pull; `wisp verify --before-start` fails in that interval.

**Test.** `TestSecondReferenceGivesNoVersionNamesBeforeTheFiles`.
