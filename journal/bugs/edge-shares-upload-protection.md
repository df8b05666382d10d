# Pushes through an edge shared the protection of their uploads

**Found by** an independent model's test.

**How it showed.** After a push through an edge had filled the disks, `wisp gc` freed nothing. And another client's commit let a collection
delete the uploads of a running push, so 80 MiB cost 110.

**Cause.** A core node holds uploads by connection, and saw only the edge's shared one.

**Fix.** The edge names the client's connection in the requests of a push, and reports when it closes. A push ID with a lease would not have covered earlier clients.

**Cost.** One request to each core node for each connection of a push. If that is lost, the uploads stay for up to 6 hours, as before.

**Test.** `TestUploadThroughAnEdgeIsKeptUntilItsOwnConnectionCloses`.
