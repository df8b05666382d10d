# A stopped runtime was reported as a pending health check

**Found by** an independent tester (a model), whose part was clients and connectors.

**Symptom.** While `--on-activate` waited for containerd, both statuses blamed a health check that was not configured.

**Cause.** The reason was only logged.

**Fix.** A step that cannot begin stores its reason, also after 5 s without an answer from a runtime, and reports carry it.

**Cost.** One optional field in the store's state and in reports.

**Test.** `TestStatusNamesTheRuntimeThatAHookWaitsFor`.
