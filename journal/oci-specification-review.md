# Review against the OCI specifications

The conformance suite passed, but it covers neither the image format nor retention. A reader who had not written the
code compared it with the MUST and SHOULD statements of the image specification 1.1.1 and the distribution
specification 1.1.1. Each defect below was reproduced before it was fixed.

| Source | Defect | Now |
|---|---|---|
| Distribution: referrers and subjects may be pushed in either order | Retention deleted an acknowledged signature if a collection ran before its image arrived | The referrer stays pinned, and retention keeps it |
| skopeo 1.9.3 leaves an image untagged in a layout when its tag moves | `oci:DIRECTORY` without a tag published the old amd64 image as a platform of the new arm64 one | Refused; the error names the tag |
| Layout: an unknown media type is no error | An `application/xml` entry in `index.json` failed a push without a tag | Skipped |
| Layer: whiteouts are hidden | A member below `.wh..wh.plnk` created that directory | Dropped at the end of the layer; hardlinks to it remain |
| Config: an unknown `rootfs.type` is an error | Ignored | `wisp push` refuses it; the registry stores an artifact |
| Descriptor: SHA-512 is registered | SHA-512 diff IDs were reported as corrupt data | Stored as an artifact, as documented |
| Distribution: an upload location contains a UUID | It had 26 random characters | A UUID |
| Distribution: at most 4,096 bytes of warnings | 4,325 bytes, with escaped characters | Truncated earlier |

A suspicion that was wrong: an invalid tag in a pull or deletion already gets `MANIFEST_UNKNOWN`.

## Deviations that remain

- **Whiteouts follow symlinks of their own layer.** With `a/x` and `b/x` in a lower layer, replace `a` with a symlink
  to `b`. `umoci repack` 0.4.7 writes `a -> b` and `a/.wh.x`. Both `umoci unpack` and Wisp then lose `b/x`, which the
  builder's tree had. Applying a layer's whiteouts first, as the specification describes for opaque markers, would keep
  it, but would break the promise that the tree equals umoci's. The manual states the rule.
- **Tag order.** Version 1.1.1 says case-insensitive. The conformance suite computes its expected pages in byte order,
  which Wisp uses.
- From reading, not run: a mount with a malformed digest gets 400, not 202, and a descriptor with an unregistered digest
  algorithm is refused. Both statements are SHOULDs.

## Shared layer listings

Names and AES-GCM keys are HMACs of the listing key under the token, with separate labels. The listing key covers the
format version, blob digest, size and diff ID, so a listing cannot be stale or be opened for another layer. The stored
hash of a token does not yield the keys. A request is limited to 100 listings and 32 MiB, and decompression, which follows
authentication, to 1 GiB. Another push token can at most cause a scan.

A listing is not compared with its layer, because that is the scan that it saves. So a holder of the same token,
including a registry node that receives it, can make a push publish wrong files. Either could also move the tag.

One defect: a downloaded listing was copied to the local cache under the layer's key, where pushes with every other
token found it. A listing that a leaked token wrote thus outlived the token. The copy now has the token's derived name.

The feature was later removed. Its 470 lines saved 9 s of a 12 GB push that meets its target without them, and a CI cache directory does the same.

## Gzip access points

No defect. Five layers of 179 to 192 MB had 11,278 distinct files and 5 access points each: GNU and PAX archives with
sparse files, compressed with `gzip -6`, with `--rsyncable`, as stored blocks, as members of 32 MiB, and as members of
333,333 bytes between empty ones. All files, nine random subsets, and the file after each sparse one were read with
correct digests. With 2,000 bytes of the blob changed after the scan, all five reads failed. Each file is verified
against its listing, so a wrong point could only fail a push.
