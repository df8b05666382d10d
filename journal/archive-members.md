# Members: executables within files, and rows that shift

**Problem.** Five security updates cost 134 KB as files, but 413 KB in a tar file, 420 KB in ext4 and 609 KB in an initramfs, because only a whole file got the model of instructions.
A map that gained 37 columns cost 54 KB, ten times HDiffPatch's size.

## Executables

| Option | Verdict |
|---|---|
| Parse tar, cpio, ext4 and squashfs while planning, and make each member an item | Needs no new format, but a parser for each, and cannot reach into compressed files or fill holes |
| Reorder the archive in memory | Needs a second copy in the decoder |
| **Find ELF headers, and code first the remainder and then each member** | Chosen. The decoder holds only the remainder, and streams the members between its bytes |

| Step | tar | ext4 | initramfs | squashfs, gzip |
|---|--:|--:|--:|--:|
| Before | 412,852 | 420,348 | 609,473 | 538,065 |
| Members, and windows that keep them whole | 136,681 | 248,143 | 330,077 | 262,327 |
| Holes placed by `.dynamic` and `.eh_frame_hdr` | | 243,157 | | |
| The search for a section table stops at the next ELF header | | 159,202 | | |
| Matchers for zstd levels 9 to 11 | | | 136,826 | |

**Wrong guess.** One library cost 74 KB instead of 10 KB in ext4, and I blamed the placement of its holes. Better placement gained 5 KB, on another file. The library was not a member at all: an earlier file had
taken a later file's section table for its own, and so covered it. Small arm64 libraries all have the same layout.

The initramfs's remaining 195 KB were the record of zstd -9, the level of initramfs-tools, which lay one step beyond the known matchers. Only their parameters were missing.
squashfs with zstd still costs 453 KB, because its level 15 has no matcher.

An arm64 kernel has no ELF header. With a generated one that marks its code, it costs 442,365 bytes instead of 817,247.

On amd64 packages that nothing was tuned on (127,005 bytes as files), tar fell from 275,409 to 154,327, ext4 from 293,117 to 178,495, the initramfs from 493,177 to 127,275 and squashfs from 283,737 to 127,005.

**A regression that only those inputs showed.** The ELF file within an x86-64 `vmlinuz` cost 3.96 MB as a member, and 1.93 MB as data. The cause was not traced. Such a kernel, recognized by its address, is no member.

## Rows

In a sparse map the matcher finds some match at once after each new margin, anywhere in the background. The grid had 10,909 matches for 3,000 rows. Making regular matches cheap in the search would not help, because
a wrong diagonal stays equal for thousands of bytes, far beyond the search's history. Padding the base's rows was the research's proposal; taking the shared columns of both sides as a member also covers cropping, and keeps
the new columns together. It needed only a repeat count and a stride in the table.

The row lengths come from the matches, so no header is parsed, and the same code serves PNG files and tables of records. The first version took the most frequent step between diagonals, passed all generated tests,
and found nothing in the real grid. It works on the longest matches that cover three quarters of the bytes. Both encodings are then tried, so a wrong inference costs only time.

| Pair | Before | After |
|---|--:|--:|
| pgm-resized | 53,590 | 2,223 |
| png-resized | 49,464 | 7,521 |

Rows of varying length, such as CSV with a new column, are not covered.
