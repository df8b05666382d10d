# A key retirement discarded a download

**Found by** an independent tester (a model), whose part was the operator's tools.

**Symptom.** After `keys retire` and a restart, a 40 MiB file cost 75.6 MB.

**Cause.** Stored plans were verified with the current keys only, and deleted on any error, also on an I/O error. One bad descriptor deleted all later parts.

**Fix.** A robot loads its own logs with retired keys. It neither offers nor accepts retired signatures on the LAN: the leader has the registry sign the plan (`plan/get`) and the descriptors again. Parts whose log is unreadable are kept until their descriptors return. A pending release with a retired signature is still dropped: the robot then installs the tag's latest version, which reuses the plan.

**Cost.** The descriptors of the received parts cross again, about 0.1% of their size. One new route.

**Test.** `TestPlanOfARetiredKeyIsKeptAndSpreadsOnlyWithNewSignatures`, `TestSegmentsOutliveAnUnreadableLog`.
