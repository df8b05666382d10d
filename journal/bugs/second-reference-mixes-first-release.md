# A second reference named a release that lacked its files

**Found by** an independent model's test of the fix of start-script-mixes-first-image.

**How it showed.** After a wipe, a release's files did not fit. A second reference, without a directory, had the same release, and the manual's script started it beside the old files.

**Cause.** Version names were withheld by reference, but all references share them.

**Failed attempt.** In 8cc5f435, no reference named the ready or active version of one whose starts are refused. An independent model's test then moved two tags to one healthy release, without any fault.
The reference with the directory was waiting for its first files, so the other's hook found no version name, and the release was rejected for good, in 5 of 5 runs.
That takes only plain use. The mix takes an empty store beside old files, and `wisp verify --before-start` refuses it. The change was therefore reverted.

**Fix.** That change again, with two differences. It applies only while the directory has other files, so a first installation is unaffected. And the registration of the other reference fails
until the names exist, so its hook and health check wait, as for an engine that is down.

A further independent test moved the second tag while the first one's hook ran, which removed the names under that hook. A release therefore keeps its names once a reference has begun its hook.
So it also does if a reference without a directory gets it first: the robot cannot know that a directory will follow.

**Cost.** Beside old files that cannot be replaced, the second reference's hook waits too.

**Test.** `TestSecondReferenceGivesVersionNamesAndRunsItsHookOnlyAfterTheFiles`.
