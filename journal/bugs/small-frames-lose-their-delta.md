# A file of small zstd frames lost its delta

**Found by** an independent tester (a model), part: robots.

**How it showed.** 20,000 changed frames of 400 plain bytes cost 2.0 MB. Release 2 needed 73 KB.

**Cause.** [The decode estimate](decode-estimate-omits-frame-setup.md) now counts 0.4 ms for each frame, which exceeded the time budget, so the frames stayed compressed.
The estimate was right: a frame took 0.31 to 0.44 ms, mostly to allocate 800 KB of models.

**Fix.** The decoder resets one set of models for all frames of a file. A frame takes 0.07 to 0.10 ms, the estimate counts 0.1 ms, and the update costs 73 KB again.
Reverting the estimate would have broken the time budget. The format is unchanged.

**Cost.** Robots of release 2 decode such frames as slowly as before. Frames of under about 80 compressed bytes still stay compressed, as the budget
requires: their download is faster than their decoding.

**Test.** `TestSmallFramesAreRebuiltFasterThanTheyAreDownloaded`.
