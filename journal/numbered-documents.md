# Source maps and Python bytecode

**Problem.** A patch release of a JavaScript library cost 331 KB, of which the script was 294 bytes. Three Python releases cost 812 KB, 74% of it for `.pyc` files. Both formats number their content.
Each form below was first written to files by a script and measured with the unchanged delta codec.

## Source maps

| Form of the mappings | Bytes |
|---|--:|
| As they are, alone in a file | 434,336 |
| Names as text instead of index differences | 463,681 |
| Without names, as a bound | 143,879 |
| Segments that move the original position, with names (29,805), and the others apart (128,798) | 158,603 |
| **One byte for each generated column (24,692), original positions (4,626), hashes of names (1,195)** | 30,513 |

I took the 129 KB of segments that come and go for noise, and nearly stopped at 160 KB. They were expensive only because each changes its neighbor's column. With one byte for each column, the map aligns like the unchanged script.
The pair now costs 31,635 bytes. The maps of other packages: pdf.js 97,597 to 42,791, Chart.js 8,997 to 1,847, Bootstrap 8,235 to 6,804, axios 8,880 to 7,871.
One release with almost no change grew from 1,443 to 1,981 bytes, over 27 MB of maps.

## Bytecode

Compiling the new source gives the floor of 212 KB, but would run the image's interpreter. Dropping the location tables saved 196 KB, and dropping the instructions 154 KB, so references were the smaller part, against my expectation.

| Step, each with the earlier ones | Bytes |
|---|--:|
| Before | 811,778 |
| Each `.pyc` file after its source | 798,602 |
| References by content, relative first lines | 704,132 |
| Each instruction with its source range, relative to its operands, and without caches | 576,856 |
| Repeated ranges by rank; a code for the next constant or name | 558,356 |
| Widths relative to the length of the name | 548,786 |
| Names as text within the instructions | 528,277 |
| The real codec, with its headers | 557,521 |
| A record of 2 bytes for a document, and sizes as differences: headers of 2 KB instead of 27 KB | 532,260 |
| Small objects instead of their hashes, and a higher cost for a match in the search | 497,927 |

These lost: local variables as text (8 KB), columns relative to the previous line's indentation (4 to 9 KB), and cheaper matches (7 KB). The cost of a match was tuned on this pair.
Of 159,405 code objects of Python 3.11 to 3.14, 10 were not reassembled exactly; those keep their fields as they are. A later version of Python gets only the first two steps until its opcodes are listed, which needs a new codec ID.

Django 5.0.6 to 5.2, which nothing was tuned on, fell from 267,466 to 177,689 bytes with Python 3.13, and from 204,428 to 177,297 with 3.10.

**A cost that I first missed.** Encoding a patch release of pandas took 25 instead of 12 CPU s, because most of its `.pyc` files change only the time in their header. Those are no longer expanded, and it takes 12 s again.
