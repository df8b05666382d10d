# A runtime's pull from the agent was empty after a power loss

**Found by** an independent tester (a model), repeating earlier findings.

**Symptom.** Docker pulled from `--oci-listen`, and the power failed 7 s later. Docker then called the image up to date, and all its files were empty.

**Cause.** Runtimes sync their records, but not the layers that they unpack. The agent cannot sync for them, because it does not learn when they finish.

**Fix.** The endpoint refuses runtimes by their User-Agent, and names the flags that import an image safely.

**Cost.** A robot that still pulls this way needs `--docker-address`, or `--oci-allow-runtimes` to keep the risk.

**Test.** `TestOCIEndpointRefusesRuntimesByDefault`.
