# A hook that waited for the window stopped the health checks

**Found by.** An independent model's test.

**How it showed.** A mounted file was repaired outside the activation window. No health check ran until the window opened, even after the mount had ended.

**Cause.** The [monitor of damaged instances](container-keeps-corrupt-file-after-repair.md) restarted the steps at once. Checks are repeated only in the healthy phase, and the restart erased stored failures.

**Fix.** The monitor only reports. The supervisor restarts the steps once it has the window, the activation check, the update lock and a slot. No request is stored, so none outlasts its instance.

**Cost.** The activation check runs once more.
The importer for Docker and podman stores a request, `is_hook_requested`, which the supervisor treats alike. If that container ends meanwhile, the hook still runs once.

**Test.** `TestDamagedInstanceRestartsTheStepsOnlyOnceTheHookMayRun`. `TestDamagedInstanceRestartsTheStepsOnceAfterTheRepair` and `TestHookReplacesADamagedMountOnceAndAfterTheRepair` cover the wait for the repair and the agent's wiring.
`TestHealthChecksContinueWhileADamagedInstanceAwaitsTheUpdateLock` shows that the wait for the update lock stops no check, and `TestRequestedHookKeepsTheImageHealthyUntilItMayRun` covers the request.
