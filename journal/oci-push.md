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

That design missed the target, with a median ratio of 1.59:

- A build that changes one large layer takes about 2 s instead of 0.6 to 1.1 s. One core inflates 150 to 185 MB/s. The
  inflater of `internal/delta/deflate` reached 190 to 210 MB/s on the same layer, too little gain for a second gzip reader.
  Speculative parallel inflation was not tried.
- A tiny change takes about 0.15 s longer, because each manifest flattens and confirms all 18,000 files.

### A faster inflater

A profile showed inflation as the largest cost, and it runs on one core. `deflate.CopyGzip` keeps its bits in a register and
decodes a length or distance with one lookup. On five layers of 15 to 135 MB, three runs each, it yields 343 to 428 MB per
CPU second, and klauspost's reader 166 to 230. It is slower on incompressible data. It limits the size of a block, so only
the background scan uses it; after a failure, the manifest push scans again with the library.

The queue lets the inflater continue while a large file is hashed. Decoding and flattening 18,000 cached entries now
allocates 17 MB instead of 33. Neither gain could be told from noise by itself. These runs alternated on a machine with
a load average of 60 to 220, with the data on tmpfs:

| Design | Wisp, s | docker-registry, s | Ratio | CPU of both registries and skopeo, s |
|---|---|---|---|---|
| Library inflater | 21.7, 35.9, 24.4 | 13.0, 15.5, 13.7 | 1.67, 2.32, 1.79 | 148, 152, 167 |
| Only a queue of 16 MiB after the inflater | 31.3 | 14.6 | 2.14 | 160 |
| Queue, table-driven inflater, fewer allocations (current) | 42.4, 17.9, 21.7, 19.0 | 32.3, 11.5, 14.7, 13.7 | 1.31, 1.56, 1.48, 1.39 | 138, 122, 138, 139 |

**The target is not shown to be met:** the ratios lie on both sides of 1.5, and no run on an idle machine was made. In the
quieter runs, a build that changes one large layer takes 0.3 to 0.5 s longer than on docker-registry, instead of 1.0 to
1.7 s. Most of the remaining difference is about 0.2 s for each push. Of that, flattening takes 40 ms, confirming 30 ms,
decoding listings 20 ms, and pinning each existing layer 4 ms.
