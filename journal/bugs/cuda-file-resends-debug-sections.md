# Compressed debug sections of a CUDA library were sent again

**Found by** an independent tester (a model), part: content.

**How it showed.** A library with a fatbin and a zlib section cost 3.6 MB instead of 1 KB.

**Cause.** The ranges around GPU code became windows of the executable codec, which expands no stream.

**Fix.** If both versions have at least 32 KiB of `SHF_COMPRESSED` sections after the GPU code, the file from the first of them is given to the
container codec. The case costs 2.5 KB.

**Cost.** The plan indexes the streams of both versions of such a file.

**Test.** `TestCompressedSectionsAfterGPUCodeAreExpanded`.
