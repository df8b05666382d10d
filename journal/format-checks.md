# Checking the formats: unknown versions, released data and fuzzing

## Unknown versions

Each row of docs/formats.md was compared with its writer and reader. Files were then given a later version together
with a new or retyped field, as a later release would write them.

| Finding | Fix |
|---|---|
| `state.json`, the robot identity, `wisp-backup.json`, `index.wisp` and `config.toml` were decoded before their version was checked, so the error named a field instead of the version | `wire.CheckFormatVersion` gives the version precedence |
| The error for a later robot identity advised deleting the file, which holds the robot's key | The advice is given only for a damaged file |
| The metadata's version was only a key prefix. A node with an empty data directory would take converted metadata for an empty registry (found by reading) | A node refuses to start if a later release has recorded its version |
| A server with another protocol version caused only "unexpected HTTP status 404" | The error names the prefix and the likely cause |

Caches, peer state and files with the version in their name ignore other versions instead of failing. docs/formats.md lists them.

## Released data

The archive comes from the real binary. Expected files are computed from the pushed input; tags, tokens and settings are
the output of the registry that wrote them. The node has no peers, because its ports must change for each test.
A zip file needed no extraction code but had 617 kB, against 345 kB for the same data as tar with zstd. The final data has 320 kB.

The tests pass without root, with umask 077 and another host name, and with a binary whose clock is in 2039. Changing the name
of the tag history table, or the version of the delta stream, container record or layer recipe, made them fail. Changing the
weights version did not: a 16 KiB file shares a codec with its neighbors, and repeating it did not help. With 128 KiB of
floats that have no long repeats, it does. The data has no interrupted transfer, shared listing or multi-node Raft log.

## Fuzzing

`scripts/fuzz.sh` ran 51 targets for 10 minutes each, with one worker at idle priority on a busy machine: 123,223,403
executions and no failure. The old recipe seed had no sibling base or repeat, so the new DecodeItemTable has both, and mutates
the table before compression. The delta and weights decoders got seeds with few changes.
RoundTrip is the weakest result, because each execution encodes two files of up to 48 kB. A second run with 4 workers added 12,940.

| Package | Executions of each target, named without `Fuzz` |
|---|---|
| `agent` | DecodeIdentity 877,937 |
| `agent/peer` | CompressedStream 1,544,535 |
| `agent/store` | DecodeState 2,637,454 |
| `agent/transfer` | ContainsIndex 1,882,852; LoadLog 230,194 |
| `bundle` | Decode 794,186 |
| `client/archive` | VerifyIndex (new) 6,150,713 |
| `client/push` | OpenListing (new) 575,514 |
| `delta` | Decode 3,661,204; RoundTrip 1,700 |
| `delta/container` | Decode 2,073,186; Expand 691,054 |
| `delta/deflate` | Analyze 1,714,272; CopyGzip (new) 270,068; Rebuild 2,495,726; RunsMatchSingleTokens 2,710,994 |
| `delta/executable` | Parse 2,202,671 |
| `delta/weights` | Decode 2,265,722; Encode 203,916 |
| `lab/history` | DecodeOperations 4,542,849 |
| `lab/link` | ParsePacket 5,089,184; ReadPacket 3,738,119 |
| `lab/scenario` | Parse 2,004,843; ParseFleet 1,969,480 |
| `manifest` | DecodeDiff 1,790,213; DecodeVersion 3,984,261; Load 2,955,018 |
| `object` | ReadStream 8,530,135 |
| `ociimage` | DecodeListing 2,477,122; OpenArchive (new) 1,259,545; ParsePlatform (new) 2,269,768; ReadFilesAfterAccessPoint (new) 167,479; ScanLayer 971,649 |
| `ociimage/layerrecipe` | Build (new) 81,215; Open 3,335,968; VisitPage (new) 5,483,354 |
| `ociimage/ocihttp` | ParseRoute 6,270,984 |
| `protocol` | GetRequestTime 3,034,548; ParseLinkHint 3,038,123; ParseReference 2,688,222; ReadFrame 2,847,575 |
| `recipe` | Decode 2,707,669; DecodeItemTable (new) 1,477,997 |
| `registry/distribution` | ChunkReader (new) 684,960; ParseDocument 725,422 |
| `registry/fleet` | ParseWindow (new) 1,160,030 |
| `registry/packstore/pack` | DecodeEntry 4,764,640; Pack 4,820,468 |
| `registry/server` | LoadConfig 567,850; ParseNodeAddress 738,620 |
| `wire` | ReadBlock 4,062,195 |

At 69031a94, all 63 targets ran for 15 s each on shared cores: 2,187,693 executions and no failing input. `FuzzAnalyze` of `delta/deflate` ended with
"context deadline exceeded" at the end of its time, without an input, and then passed 60 s. That is a smoke test: `FuzzRoundTrip` of `delta` reached only 512 executions in a further 60 s.
