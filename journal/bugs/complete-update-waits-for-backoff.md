# A complete update waited for a backoff

**Found by** an independent tester (a model), part: sites.

**How it showed.** Another platform's download had delivered every file of an update. Its robots waited 154 s with an idle uplink and no reason.

**Cause.** The leader's search found nothing missing, so no plan appeared, and nothing told the robots to try again before their backoff of up to 5
minutes.

**Fix.** The leader publishes the manifests of which it has found every file, and that counts as a change of sources. Watching the site's manifests
instead would miss files that an unfinished update has delivered.

**Cost.** One optional field in the peer state.

**Tests.** `TestInstallationIsRetriedOnceTheSearchFindsEveryFile`.
