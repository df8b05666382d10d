# Two references took turns at one name

**Found by** an independent tester (a model), testing robots.

**Symptom.** A robot held `robot/navigation:stable` and the release `robot:stable` with the member `navigation`. containerd started one or the other, and Docker silently preferred one.

**Cause.** Both get the name `localhost/robot/navigation:stable`, and each poll registered both.

**Fix.** One function gives each name an owner, for all runtimes: a followed reference first, and then a release. `wisp status` shows the conflict.

**Cost.** The other image has no name in the runtime.

**Test.** `TestFollowedReferenceOwnsANameThatTwoNeed`.
