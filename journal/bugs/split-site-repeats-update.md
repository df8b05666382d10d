# The smaller side of a split site downloaded an update again

**Found by** an independent tester (a model), whose part was known issues.

**Symptom.** Both sides shared one uplink, and 12 MB crossed for 6 MB after 5.5 minutes.

**Cause.** A group that was refused for the holder timeout got an isolated lease. The larger side likewise stopped waiting for holders that still reached the registry.

**Fix.** Only `--isolated` gets such a lease, also for robots of release 2. A probe names the challengers, and restarts the timeout for their bytes. A different source address was rejected as evidence of a separate uplink, because NAT pools and IPv6 give one site many.

Holders that reach neither the LAN nor the registry still count as crashed after the timeout, because nothing tells the two apart. Until then, survivors that lack more than one window of sent bytes wait, even if they have most of the update: downloading sooner would repeat more than 1 MiB after a reboot.

**Cost.** Availability: the smaller side gets no update until the split ends, and the larger side none that needs bytes which only the smaller holds. A robot with its own modem needs `--isolated`.

**Test.** `TestSmallerSideOfASplitLANWaitsBeyondTheHolderTimeout`, `TestSimulatedHolderTimeoutStartsWhenTheHolderLeavesTheRegistry`.
