# Limits that no change removes

Each section argues why a documented limit stays, and names the related cases that could be fixed. Those are
[known issues](../README.md#known-issues), not limits. The arguments are reasoning, not measurements.

## A failure repeats the bytes in flight

A byte has crossed the uplink before any robot can have synced it, so a failure in between loses it. A link is busy only with at least a round trip of
bytes in flight: 500 KB at 5 Mbps and 800 ms. The bound of 1 MiB is a choice that leaves room for lost packets; a bound of zero allows no download.

Bytes that were received and then destroyed must also cross again. If the only robot that received an update passes on invalid data, or the only
copy of a file is damaged, the site has no other source.

Not inherent: the 64 KiB that concurrent updates may share, and downloading without a wait what an unreachable robot holds. Both trade bytes for delay.

## A delta needs its base at the registry, and a finished encoder

The registry encodes a delta from both contents. Once a base is collected, it has only the digest, and the site would have to describe or upload the content over the same uplink.
Collection therefore keeps the versions that robots report. Likewise, a job that has twice exceeded its time, failed or died with its node has no delta to send. Repeating it without a limit
would stall the update, and could stop each node in turn.

Not inherent: block signatures from the site would save part of such a file, but are a new codec and request.

## A restore or a forced quorum loses data

A restore has only the backup. If the only copy of an object is damaged, no version that needs it can be rebuilt, so the restore can only name those versions.

`force-quorum` makes a minority continue. A write that only the missing nodes hold is unknown to it, and it then acknowledges writes that may contradict that one,
such as the deletion of a version that the lost write had tagged. No order of both histories keeps every answer that clients got, so returning nodes
cannot be merged. They keep their former metadata for the operator.

## A node on a full filesystem cannot vote

A vote for an entry promises that it is on the disk, and a restarted node first needs space for a copy of the metadata. A file that reserves space and is deleted at the first error was considered, but not built:
a program that is still filling the filesystem would take that space too. `TestKnownIssueNodeDoesNotStartOnAFullFilesystem` shows the limit.

## A robot that hears nothing trusts retired keys

A robot that has received no message since a retirement is in the same state as one whose keys were never retired, and that one must accept
images from peers and archives without an uplink. Only an expiry could separate the two. That needs a trusted clock, which robots lack, and would stop offline sites.

`TestKnownIssueRobotWithoutUplinkAndPeersTrustsARetiredKey` shows it. The same holds for [the keys of a removed node](node-keys.md#what-is-inherent).

## The state of a silent site is unknown

An idle uplink and a silently lost one look alike until a packet is sent, so the time to notice is the interval of idle traffic, which sites pay for. Six minutes is a
choice; some delay is not. Likewise, nothing is known about an offline robot except its last report. Status shows that report, and marks the robot as offline.

## An exact copy of a robot is that robot

A clone with the same disk, name and hardware identifiers sends what its original would send after a restart. Nothing separates them until both run at once.
If a clone then enrolls at another site, the registry sees what it would see of a moved robot. A moved robot must not regain its former site without a site
token, so the original needs one too.

Clones with different hardware IDs separate at their first start. [robot-identity.md](robot-identity.md#what-is-inherent) has the full argument, and the limits of a revocation.

## Tokens of release 1 reach every repository

They were created without patterns, and nothing records which repositories their holders are meant to use. Any limit that an upgrade invented could stop a valid
build or robot. Only the operator can replace them.

## Disk use shows that a file was already stored

The registry stores a file once for all repositories, so a second push of it uses no more space. Whoever can measure the nodes' disks can see that. Hiding it
means storing the file again.

The difference in response times was not inherent: both kinds of push now [write the same in both cases](repository-isolation.md#oci-pushes).

## A mount has no character device 0:0

To overlayfs, that device in a layer is a whiteout, and the kernel hides it. No image that is mounted with overlayfs can have one.

[Large xattrs](bugs/mount-omits-large-xattr.md) and [hardlinks that separate on a write](bugs/write-separates-hardlink.md) have entries of their own. The fixed mode and owner
of `/` are a choice, made because runtimes give a container a root directory of their own.

## Tag lists are in byte order

The OCI distribution specification asks for case-insensitive order, and its conformance suite [expects byte order](oci-specification-review.md). For tags of mixed case,
no list satisfies both. Wisp follows the suite.

## An overlay's index needs distinct UUIDs

The index that keeps hardlinks together stores file handles, which name their filesystem by its UUID. With `--verify-on-access`, the lower layers include the verifier's FUSE filesystem,
which cannot have one, and the store. If the store's has none either, the kernel cannot tell them apart, and mounts without an index.
Such an image is [now verified as a whole](bugs/on-access-separates-hardlinks.md).

Not inherent from Linux 6.5, and not tried: the store could be a data-only layer. That moves its lookup from the verifier's lookup to the first `open`, which changes the order on which a verified
start rests, and needs a second mount layout for earlier kernels. Serving the content through FUSE would slow every read.

## The space for decoding is known only from the bundle

A robot reserves space when it has the recipe, which the registry signs before it has encoded the bundles. Only the encoder finds that a file contains xz or executables, and with which dictionary.
Reserving the worst case of 576 MiB for each changed file of some size would stall updates that fit today. A shortage fails the attempt as a full disk, and never yields a wrong file.
`TestKnownIssueTemporarySizeOmitsTheTablesOfXZ` shows it.

Not inherent, but a change of the format: each descriptor could state its bundle's temporary bytes, and the reservation could grow with it, as it does for segments. Every codec with temporary files would have to
predict its decoder's peak, and cached bundles would lack the number.
