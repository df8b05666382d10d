# Deltas inside deflate streams

**Problem.** In an earlier study of the tuning pairs, the best existing tool needed 4.3 MB for a 7.4 MB jar update, 3.7 MB for a 4.2 MB npm
tarball and 16.8 MB for a Go binary with compressed debug sections. The same content, decompressed, needs at least 11
times less. The robot must produce the original compressed bytes, and Go's compress/flate reproduces none of zlib's streams.

All times are CPU times on a heavily loaded 32-core machine, from one run; they vary by up to a factor of two.

## Choice

Not built: a delta of the LZ77 tokens (as puffin does), because an insertion changes the distances for the next 32 KiB;
and recompression with exact clones only, because one differing token would lose the whole stream. Built: a model of
the compressor follows the actual tokens, and the record holds its mispredictions (as preflate does).

Input: 2 MB of the python3.11 binary and 2 MB of Go source. Streams are 1.5 to 2.0 MB. Records are measured after zstd.

| Compressor and level | Record, bytes | Rebuild, MB/s | The compressor itself, MB/s |
|---|--:|--:|--:|
| Go 1.26: 1, 6, 9 | 22, 26, 26 | 66, 18, 16 | 57, 21, 13 |
| zlib: 1, 6, 9 | 21, 21, 21 | 36, 18, 9 | |
| GNU gzip: 1, 6, 9 | 25, 42, 51 | 49, 15, 10 | |
| pigz 6 | 267 | 17 | |
| Node.js 20: 1, 6, 9 | 21, 21, 21 | 58, 25, 17 | |
| zlib-ng 2.3: 1, 2, 6, 7, 9 | 134, 22, 47, 22, 736 | 43, 38, 20, 24, 10 | |
| klauspost 1.20: 1, 5 | 110, 2,252 | 53, 25 | 122, 63 |
| klauspost 1.20: 2, 6, 9 (no model) | 155,669, 126,840, 56,614 | 29, 22, 11 | 136, 64, 14 |
| libdeflate: 1, 6, 12 (no model) | 73,877, 76,820, 163,049 | 23, 19, 7 | |

Each detail of a model matters by itself:

| Change | Record before | After |
|---|--:|--:|
| Wrong guess: zlib's greedy levels drop distant 3-byte matches, as its lazy levels do (level 1) | 84,467 | 21 |
| zlib-ng's medium strategy instead of the nearest other model (level 6) | 42,572 | 47 |
| zlib-ng inserts the last position of a long match (level 2) | 56,184 | 22 |
| klauspost's Huffman tie-breaking instead of stored block headers (level 1) | 4,062 | 110 |

The remaining mispredictions of klauspost's level 5 are not explained. The record is byte-oriented, not arithmetic-coded,
because most streams need two bytes and the bundle compresses the records of all its files together.

As a check on real files, 321 jars, 64 jmods, 2,977 gzip files and 273 debug files of a Debian system were expanded and
rebuilt. The uncompressed records were 0.25% to 0.42% of the files' size, and one gzip file stayed compressed.

## Containers

The first design had the decoder search the base for streams, which would have frozen every heuristic and made robots
compress every member again. The record now lists the streams, and those that are identical on both sides are not listed.

Delta plus compressed record, in bytes, with the delta codec of that day:

| Variant | archives-jar | debian-amd64 (its gzip files) | go-default |
|---|--:|--:|--:|
| As built | 232,467 | 7,481 | 166,150 |
| No masks for checksums and zip directories, no valid ELF section headers | 263,250 | 8,884 | 224,346 |
| Identical streams expanded too | 236,305, and 1.39 s instead of 1.00 s to decode | | |

Cutting within a stream is cheap: the 22.5 MB tarball cost 229 bytes whole and 861 bytes in six independent pieces.

## PNG

**Problem.** A map with 200 by 200 changed cells cost 1.38 MB as PNG and 1.2 KB as PGM. The search found the zlib header, but the stream
ends at the first chunk boundary, where 12 bytes of checksum, length and type interrupt it.

A new kind of framing would have needed streams with holes in the inflater, the record and the masks. Moving the chunk fields in front
of the stream is a permutation of the same length, after which nothing else needs to know about PNG. Scanline filters stay applied: a local
edit changes only nearby filtered bytes.

| Encoder, for a 1.1 MB image with an edited rectangle | Release 1 | Now | The plain rows |
|---|--:|--:|--:|
| zlib level 6, `Z_FILTERED`, as in libpng | 578,414 | 154 | 105 |
| The same with memLevel 9, as in Pillow | 490,890 | 208 | 105 |
| zlib level 1, `Z_RLE`, as in OpenCV | 557,441 | 156 | 105 |
| The 2 MB map, from Pillow with zlib-ng | 1.38 MB | 9,736 | 1,175 |

PNG encoders do not use zlib's default strategy, so they needed 16 further models. Only PNG files try those, because layer recipes share the
record format and older nodes must read them during a rolling upgrade.
