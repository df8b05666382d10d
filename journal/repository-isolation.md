# Shared files and tokens with repository patterns

**Problem.** Repository patterns were checked where a request named a repository, but requests also name content by digest. Three tests showed what
a limited token could do with the digest of another customer's content: commit that version or OCI manifest to its own repository, or name
the manifest or a file as the base of a delta. The last is a read too: a weights delta is the difference, so the new model gives the old one.

**Rule.** A limited token may use content that one of its repositories has had, or that it has uploaded. Everything else looks absent.

## How a node knows that a token has uploaded an object

| Option | Why not |
|---|---|
| A set in the node's memory | A failover or an HTTP load balancer sends the commit to another node, and the push starts over |
| Signed acknowledgements that the client returns | A second `wisp push` after an interruption has none |
| A keyed hash of the content as a challenge | The node must read every such file, and OCI clients cannot answer |
| A marker object beside each upload | Doubles the pack index |
| Chosen: the token's ID in the pack's record, and the repositories in an OCI blob's record | 20 bytes for each pack. A repack loses it, but by then a version has the object |

## How it knows what the repositories contain

Manifests are checked for every plan, so each node mirrors the version table without its contents, and the check is a map lookup.
`wisp image delete` leaves a record until the manifest is collected, because robots that still run that image need it as a base.

Files are checked only for pushes and adopted images. An index of all files by repository would take hundreds of megabytes, so the node walks manifests
instead: the target tag's first, then the newest of each repository. It stops when uploading the rest is as cheap, since a wrong "absent" costs only bytes.

Node CPU seconds for a one-file push of 180,000 files, on a loaded machine, without the runs that an index compaction overlapped:

| Token | CPU s |
|---|--:|
| Without patterns | 2.7-3.2 |
| Limited; look up every object's pack, then walk | 4.3-4.5 |
| Chosen: walk one version, and look up only the rest | 4.0 |

## OCI pushes

The node unpacks a pushed layer, and used to write only the files that the cluster lacked. It also reused the listing of another customer's upload of the same layer. Both shortened the push.

| Option | Result |
|---|---|
| Write every file of a limited push | A layer with one changed file would be stored once more until the next collection |
| The search of `wisp push` for each batch of 8 MiB | It walks a manifest each time, about 1 CPU s at 180,000 files |
| Delay the answer by an estimate | The estimate's error is the signal |
| **Walk the token's newest versions once, and write whatever they lack** | Chosen. Up to 16 versions or about 200,000 objects, and none for under 256 KiB |

The test compares written bytes, not times. A file of an older version of the same customer is now stored again until a collection.

## What remains

- Disk use can show that another repository has a file which the caller already has. A commit may also confirm the other repository's copy, in both kinds of push. That difference in time was not measured.
- At first a plan was visible if its target was, because checking the bases would end a download when retention deletes one.
  [The bases are checked now](bugs/plan-id-grants-foreign-delta.md), and a plan records who may continue to read it.
- A robot that was revoked after the newest snapshot [can read after a restore](bugs/restore-readmits-revoked-token.md) until another returns the revocation.
- A removed node's directory holds the signing key until a rotation. Keys for each node would need a revocation list that reaches every robot,
  which is what a rotation does. [They were built later](node-keys.md).
