# A squashfs update lost the bases of its windows

**Found by** an independent model's test, before the release.

**How it showed.** A zstd squashfs of 39 MB with 16 edited files, two of them renamed, cost 846 KB instead of 8 KB. It now costs 9 KB.

**Cause.** `expandCutFrames` replaced windows by pieces whose base is one run of frames. The windows had covered several runs, and had lost only the frames that they cut.

**Fix.** The windows stay if the other changed runs of the base have more of the content than the cut frames have bytes.

**Cost.** If the selected run lacks that much, the planner decompresses all changed runs of the base once.

**Test.** `TestRunOfFramesKeepsTheBasesOfItsWindows`.
