# Executables of any size

**Problem.** Above 160 MiB an executable was cut into windows of 16 MiB without its ELF layout, so every moved reference cost bytes:
PyTorch's patch release cost 2.6 times the best other tool. Below that size, labels for `.debug_info` ended at 24 MiB once a commit
added 256 Ki symbols. One file was decoded on one core, against one base.

Bytes are recipe plus bundles from `wisp-lab delta`. Times are CPU seconds on a heavily loaded machine. Ceres is built with GCC 12 as
RelWithDebInfo (429 MB, of which 224 MB are `.debug_info`). "One commit" is e6b2f532b; "ten days" is e6b2f532b to dc7a85975.

## Where the map of moved addresses lives

A window needs to know where every address of the base has moved. The matches are that map.

| Option | Assessment |
|---|---|
| Each window is a bundle with its own copy of the map | Streams, and spreads over nodes. But the matches are a quarter of a delta (Ceres: 33 of 138 KB, 614 of 2,285 KB), and each encoder would align the whole file |
| The map is in the recipe | No copies, but the plan would wait for every alignment, and with it all small files |
| **One bundle, with one header and independent units** | The map is sent once, and 4 cores decode. A site waits until the whole file is encoded, and cannot share the units among robots |

Bundles still end at 480 MiB. The first limit was 320 MiB, which cut Ceres in two: 250,615 bytes against 230,920 in one window.

Bases and labels are mapped files. Labelling each DWARF unit on demand would need no temporary file, but short matches jump between units.

## What each change gains

| Bytes | Release 1 | Window stream | And hashed names | And hashed references |
|---|--:|--:|--:|--:|
| Ceres, one commit | 1,005,908 | 230,920 | 164,286 | 137,661 |
| Ceres, ten days | 15,205,226 | 5,608,132 | 2,828,159 | 2,285,436 |
| libtorch_cpu, patch release | 1,230,000 | 159,339 | no debug information | |
| libLLVM, patch release | 126,000 | 13,088 | no debug information | |

The Ceres figures of the last three columns are of the stream alone, at fixed levels. Whole updates cost 134,604 and 2,148,592 bytes.
Two arm64 builds of Wisp itself (90 MB), on which nothing was tuned, went from 172,584 to 131,632 bytes.

With all labels, three quarters of the bytes were still in `.debug_info`. The first guess was that new entries needed a model of their own.
The cause was the matcher: one new string shifts every string offset, so an unchanged entry differed from its base in most fields, and
was matched with a wrong one. Replacing each string offset by a hash of the string halved the delta, and cut the alignment of "ten days" from 68 to
21 s. Replacing references between entries by zero was part of that step; following them to a name gained another 16 to 19%.
Neither changes the format, so small executables gain too: python3.11 to 3.12 went from 6,623,731 to 6,065,594 bytes.

Left as they are: abbreviation codes, which GCC renumbers by frequency, and `.debug_loclists` (15 to 17% of what remains).

## Several bases

The bases lie in one buffer, and each match selects the layout of its file, so no address needs translating. The search for moved content
finds the other bases, but only 6% of the anchors of `libpython3.12.so` are in the new `python3.12`, although nearly all of its content is.
The threshold for executables is therefore 1/64, not 1/8. The two files together cost 7,432,850 bytes instead of 13,215,300, including the gain above.

An executable with compressed debug sections still goes through the container codec, with its limits.
