# Joined shards of a model were sent again

**Found by** an independent tester (a model), part: content.

**How it showed.** Joining three unchanged safetensors shards of 16 MiB cost 27 MB.

**Cause.** The search for a model's base discarded the regions that chunks had found in other files, if one base had any gain.

**Fix.** The comparison of [resized tensors](resized-tensor-is-resent.md) also counts the unchanged bytes of other bases.

**Cost.** None: those chunks were already read.

**Test.** `TestUnchangedNumbersAreNotSent/joined_shards`.
