# Thin layers filled the engine's disk

**Found by** an independent tester (a model), testing clients.

**Symptom.** Without room for a new base, each build added a layer to Docker, until the 29th stalled for good.

**Cause.** If a new base was due but did not fit, the agent selected the layer that writes least, and never one that replaces the chain.

**Fix.** It squashes the chain once that frees a tenth of the image, or half of the space that the squash can spare.

**Cost.** Such robots write a larger layer from time to time.

**Test.** `TestSelectPlan`.
