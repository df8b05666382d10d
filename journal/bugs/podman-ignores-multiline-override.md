# podman ignored an override of a multi-line variable

**Found by** an independent tester (a model), repeating earlier findings.

**Symptom.** With the documented `--podman-arguments` script, the user's `-e` lost to an image's value that has a newline.

**Cause.** podman's `--env-file` cannot hold such a value, so it became a flag after the user's, and podman takes the last.

**Fix.** The documented script puts the user's flags after the image's. podman has no argument of lower precedence for such a value, so `wisp mount` names each one for scripts that keep the other order.

**Cost.** None.

**Test.** `TestPodmanArgumentsYieldToUserAndKeepHealthCheck`.
