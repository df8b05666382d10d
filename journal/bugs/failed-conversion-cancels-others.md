# One failed conversion canceled the others

**Found by** an independent tester (a model) of request histories, by reading.

**Symptom.** A layer whose conversion to a recipe kept failing made later layers keep their original size, in every collection.

**Cause.** All conversions shared a context that the first unexpected error canceled.

**Fix.** Only a full disk ends the other conversions. Any other error is logged with its layer.

**Cost.** A collection attempts every layer even if all fail for one reason.

**Test.** `TestFailedConversionsCancelNoOtherConversion`.
