# A tensor with one more row was sent again

**Found by** an independent tester (a model), part: content.

**How it showed.** 16 bytes appended to a 16 MB NumPy file cost 13 MB. Release 1 sent 2 KB.

**Cause.** The weights codec aligns a tensor only as a whole, and was selected without a comparison. A large file was also cut into proportional
pieces, whose bases lacked rows that had shifted.

**Fix.** If the delta codec's alignment finds fewer differing bytes than the weights codec produced, both are run and the shorter wins. If a model
has tensors without a counterpart, the plan also aligns it by chunks. It uses those pieces if the unchanged bytes in such tensors exceed an eighth of
all changed bytes.

**Cost.** One more alignment for each piece of a model. A plan reads both versions of a model whose tensors do not all match. No format changes.

18 of the 34 held-out pairs were measured with `wisp-lab delta --tools wisp`, once, on a loaded machine: all but the CUDA libraries and the trained models.
None changed its size. The three `weights` pairs took 1.3 to 2.1 times the CPU time to encode. A first version counted approximate matches as
unchanged, and so ran both codecs on every fine-tune. It took 4 to 8 times the CPU time, and saved 9% on one pair.

**Test.** `TestUnchangedNumbersAreNotSent`.
