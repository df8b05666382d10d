# OCI pushes: identity, collection and speed

## Where the OCI digest is stored

Two images can have the same files and different layers, and a rollback must return the right one. Storing the digest in
the tag would lose it in `wisp tag set` by version digest. So the manifest is an attachment of the version. Attaching the
layers too would send their digests over every uplink, and would prevent replacing them with recipes. They have records
in etcd, and a repository's manifests are derived from its versions.

## Collection

A pin on each existence check lets a push succeed. Pins expire by a clock, so safety comes from the collection
generation and from record revisions; `deleteDeadRecords` has the argument.

Wrong guess: the objects of a pinned blob are always in live packs. Between condemnation and repacking they are readable
but count as missing, and 7 of 61 pushes in a fault run were refused. A push now copies such objects itself.

## The conformance suite's diff IDs

The suite states the digest of zero bytes as every layer's diff ID, so the importer refused all its images. Accepting
any mismatch would let a corrupt build move a tag. Only that one value is accepted, and the image is stored as an artifact
that robots cannot run. The suite therefore does not show that images are imported; the tests with real clients do.

## Findings of a review

- An artifact could replace an image under a tag, with at most a `Warning` header, and robots would then stop updating. The
  tag's transaction now refuses that, so the check also covers `wisp tag set`, rollouts and concurrent pushes.
- BuildKit pushes a manifest by digest and then its index. The first commit released every pin, so retention could free
  the manifest in between. It now stays pinned.
- BuildKit's cache indexes list blobs, which were looked up as manifests and refused.

## Speed

Target: `skopeo copy` of the 21 builds of the medium corpus in 1.5 times docker-registry's time. Measured by
`wisp-lab oci CORPUS --push-only` on an idle 32-core AMD EPYC machine, alternately, with TLS on both and three Wisp nodes.

| Design | Wisp, s | docker-registry, s | Ratio |
|---|---|---|---|
| The upload request also unpacks the layer (commit 388ded1) | 42.4, 40.3, 34.5 | 13.5, 18.0, 13.7 | 3.1, 2.2, 2.5 |
| A background scan follows the upload | 24.8, 23.1, 22.0 | 14.0, 14.5, 14.7 | 1.77, 1.59, 1.50 |

The first design assumed that clients upload layers in parallel. A block profile showed that skopeo uploads the layers of
an OCI layout one at a time, so the scans ran in series. A scan now never delays its upload: when it is 32 MiB behind, it
continues from the stored blob.

**The target is missed: the median ratio is 1.59.** What remains:

- A build that changes one large layer takes about 2 s instead of 0.6 to 1.1 s. One core inflates 150 to 185 MB/s. The
  inflater of `internal/delta/deflate` reached 190 to 210 MB/s on the same layer, too little gain for a second gzip reader.
  Speculative parallel inflation was not tried.
- A tiny change takes about 0.15 s longer, because each manifest flattens and confirms all 18,000 files.
