# Derived versions: exclusions and split debug sections

## Problem

Debug sections are 58 to 84% of the bytes of a code build, six times a day, and robots never read them. A team that strips its programs needs a second
store for the symbols, with its own access rules and retention. Bytecode and source maps are similar: they change with every build, and the application runs without them.

## Who derives the version

The client does, between flattening and upload. The digest that it prints, and that a publisher signs, is then that of what robots run, and excluded files
never leave the build machine. A registry that derived versions would also serve OCI pushes, but a tag would then name something that no client has seen.

## Where the debug files live

| Option | Consequence |
|---|---|
| Attachments of the version | They are roots, but each adds 80 bytes to an object that is in etcd and that every site downloads, and there are at most 2,048. An attachment also marks an OCI image |
| A table from build ID to file | It grows with files, which nothing in etcd may. Collection, backups and access would each need a rule for it |
| A further platform, `unknown/debuginfo` (chosen) | One entry of 50 bytes. Collection, backups, `fsck`, visibility and confirmation treat it as any manifest, also in release 3. Only code that lists images must skip it |

A release merges the debug files of its members, because those may be deleted first.

The debug file is the original file. `objcopy --only-keep-debug` would save storing the code twice, but needs a second rewriter of ELF, and gdb accepts the
original. It also shares its storage with a push without the option, and answers `/executable`.

Nothing indexes build IDs. A node keeps 4 bytes for each debug file of each manifest that it has searched, so only the first request after a start reads all debug manifests.
The oldest version wins, so that a later push cannot replace a file.

## Stripping

Running `strip` would make the digest depend on the build machine's binutils, and needs one for each architecture. The rewriter in `debuginfo` keeps every byte up to the end
of the last segment and every section index: a removed section keeps an inactive header, so no symbol or link is renumbered. After patchelf, a segment follows the debug sections,
which then become zeros. It removes the symbol table too, as `strip` does.

It leaves a file alone unless all its bytes belong to a header, a section or a segment, because self-extracting programs find their archive by an offset. A read error is never
taken for an unsuitable file: that would give the same source another digest.

Which files have debug sections is learned during the scan, and cached beside the layer's listing. A second pass would have inflated all 12 GB at each push.

## Measurements

Bytes of `wisp diff`. The C++ pairs are those of `scripts/make-delta-pairs.sh tuning cxx`. The last row has the 8 changed files of `build-1` of the medium corpus, in C++, Go and Python.

| Pair | With debug sections | `--split-debug` | GNU `strip` | Saving: predicted; actual |
|---|--:|--:|--:|--:|
| C++, amd64 | 22,143 | 3,611 | 3,612 | 18,517; 18,532 |
| C++, arm64 | 20,475 | 3,567 | 3,568 | 16,893; 16,908 |
| Code build | 23,659 | 5,765 | 5,714 | 17,398; 17,894 |

`wisp diff` measures the saving by encoding the stripped files. The share of the debug sections in the file is no estimate: it ignores which sections changed.
