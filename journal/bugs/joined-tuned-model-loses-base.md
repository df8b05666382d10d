# Fine-tuned tensors lost their base when shards were joined

**Found by** an independent tester (a model), part: clients.

**How it showed.** A build joined a frozen shard with a fine-tuned one. It cost 26 MB instead of 8, and 14.6 MB in release 2. This was a regression of
[the fix for joined shards](resharded-model-is-resent.md).

**Cause.** The choice between tensors and chunks was made for the whole file. Fine-tuned tensors have no equal chunk, so chunks gave them the wrong
base.

**Fix.** The choice is made for each range that has no counterpart in the model's base, or is unchanged in another file.

**Cost.** None.

**Test.** `TestJoinedShardsKeepTheBaseOfTunedTensors`.
