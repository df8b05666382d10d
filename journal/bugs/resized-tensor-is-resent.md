# A tensor with one more row was sent again

**Found by** an independent tester (a model), part: content.

**How it showed.** 16 bytes appended to a 16 MB NumPy file cost 13 MB. Release 1 sent 2 KB.

**Cause.** The weights codec aligns a tensor only as a whole, and was selected without a comparison. A large file was also cut into proportional
pieces, whose bases lacked rows that had shifted.

**Fix.** If the delta codec's alignment leaves fewer bytes unmatched than the weights codec produced, both are run and the shorter wins. If a model
has tensors without a counterpart, the plan also aligns it by chunks. It uses those pieces if the unchanged bytes in such tensors exceed an eighth of
all changed bytes.

**Cost.** One more alignment for each piece of a model. A plan reads both versions of a model whose tensors do not all match. No format changes.

**Test.** `TestUnchangedNumbersAreNotSent`.
