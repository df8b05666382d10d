# An offline site refused archives after a key rotation

**Found by** an independent tester (a model), part: operator.

**How it showed.** After `wisp keys rotate`, a robot without an uplink refused every new archive as foreign.

**Cause.** The archive had no trust chain.

**Fix.** The index carries the chain, which verifies itself. A robot applies it only if the archive then verifies, and relays it to its peers.

**Cost.** One route, and one optional field in `index.wisp`. An archive saved from a node of release 2 has no chain. A retirement in the chain takes
effect at the site too.

**Tests.** `TestArchiveCarriesAKeyRotationToASiteWithoutUplink`.
