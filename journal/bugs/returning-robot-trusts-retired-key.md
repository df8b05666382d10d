# A returning robot learned no key retirement from its peers

**Found by** a review of the documented limits.

**Symptom.** A robot that was off during a key retirement, and had no uplink, accepted an archive with a retired signature although a peer knew better.

**Cause.** Robots relayed key changes only over mutual TLS, and a retirement makes the two refuse each other's certificates.

**Fix.** After a refused certificate, a robot fetches the other's chain of key changes without authentication. Each change is signed by its predecessor's offline key, so the sender needs no trust. Loading an archive verifies its record again after the wait for peers.

**Cost.** Any machine on the LAN can read the cluster's public keys. A refused address costs a second handshake for each dial. A robot that has learned of a retirement shares nothing with other outdated robots until it reaches the registry. Robots of release 2 do not serve the chain.

**Test.** `TestReturningRobotLearnsAKeyRetirementFromPeers`.
