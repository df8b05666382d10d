# Any writer of the layer cache could change a push

**Found by** reading the documents, which stated it as a limit.

**Symptom.** A build that could write `~/.cache/wisp/layers` could make another push publish other files.

**Cause.** A cached listing is not compared with its layer, because that is the scan which it saves.

**Fix.** Each entry has an HMAC of its key and listing under the push's token. Whoever has that token can publish any files anyway.

**Cost.** The first push after the upgrade, and with each new token, scans every layer: 17 s instead of 2 s for 12 GB, by [the earlier measurement](../push-pipeline.md).

**Test.** `TestCacheIgnoresListingsOfWritersWithoutItsSecret`.
