# containerd could not start an image with a bare variable

**Found by** an independent tester (a model), repeating earlier findings.

**Symptom.** An image with `Env: ["DISPLAY"]` was ready, but runc refused it under containerd.

**Cause.** Only `wisp run` and `wisp mount` removed such entries.

**Fix.** The registered config omits them too. A record that has one is replaced.

**Cost.** None.

**Test.** `TestContainerdStartsImageWithBareVariable`.
