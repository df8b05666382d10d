# An image of the wrong platform counted as active

**Found by** an independent tester (a model), whose part was rollouts.

**Symptom.** A robot that was restarted with the right `--platform` kept the other image. A pull then replaced it under the update lock, without a hook.

**Cause.** Readiness compared sequences, and activation compared versions. Neither compared manifests.

**Fix.** A followed image is neither reported nor ready unless the platform selects it. Another manifest of one version is activated like another version.

**Cost.** The agent reads the version object of each followed image every 10 s.

**Test.** `TestChangeOfPlatformIsAnActivation`.
