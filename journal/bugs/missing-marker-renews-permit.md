# Nodes without their data and markers formed a new cluster

**Found by** an independent model's test. Release 4 listed it as a known issue.

**How it showed.** With a read-only `/etc`, or in a container, the marker of the first start could go missing together with the data. The nodes formed a new cluster, whose pushes were lost when the disks returned.

**Cause.** A permit counted if any marker directory was writable, also one that does not last as long as the permit.

**Fix.** The second start reads the same files as the first, so both must be refused. A permit now counts only if the node can write a marker into the permit's directory, or into the
packaged `markers` beside it on the same filesystem. In an overlay, the permit must be newer than the writable layer.

Two weaker rules fail. Any directory on the permit's filesystem: the directory below a missing mount is one. Refusing an overlay only if the data is elsewhere: a container that is started without its volume passes.

**Cost.** A new cluster whose node directories are read-only, or in an image, needs one `wisp registry start-empty`, as the chart does.

**What remains.** A node with a new, writable copy of its directory, no data and no other marker cannot be told from a new deployment.

**Test.** `TestMarkerThatIsMissingWithTheDataDoesNotRenewThePermit`, `TestPermitCountsOnlyIfItsMarkerCannotVanishWithoutIt`, and `TestPackagedRegistryFormsNoClusterWithoutItsDisk`,
whose case with a read-only `/etc` now loses all of `/var/lib`.
