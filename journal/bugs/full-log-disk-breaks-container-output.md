# A full log disk killed the application

**Found by** an independent tester (a model), testing clients.

**Symptom.** The output file of `wisp run` refused writes for 2 s, and the application died of SIGPIPE.

**Cause.** The first failed write closed the container's pipe.

**Fix.** Refused output is discarded, unless the reader has gone.

**Cost.** None.

**Test.** `TestContainerOutlivesAFullOutputFile`.
