# Each build during a download listed every file

**Found by** an independent test of plain use.

**Symptom.** Four builds that each changed one byte, during a download of 20,000 files, cost 790 KB each. The site discarded their plans.

**Cause.** The leader requested a whole plan to learn what a successor costs. Every file of the running download was an input, with 40 bytes in the signed plan.

**Fix.** That request allows an estimate: two sizes and the segments of the sources. It replaces a plan with over 8 KiB of inputs.
The size of the inputs also shows a successor that keeps few files of every bundle, to which robots now switch.

**Cost.** A switch after an estimate takes one more round trip. An estimate bounds the bundles by their decoded size, so a successor with large deltas is accepted less often.

**Still open.** A plan that is used lists its inputs. An index set over the source's outputs cannot replace that list: a recipe omits its files' digests, so a robot could decode the
new recipe only after the last input, and the plan's own bundles would wait for that.

A small update of another tag also still waits for the bundles that hold its shared files, unless those have at most 64 KiB, which two updates may have in common. Sending more at once was not built: the large plan keeps
requesting them until it is replaced, which costs its recipe and a new encoding for one site, so two updates would have more in common than Single transfer allows.

**Test.** `TestEstimateReplacesOnlyAPlanWithManyInputs`, `TestEstimatedSuccessorGetsAPlanOnlyOnceItIsRequested`, `TestSuccessorThatKeepsFewFilesOfEveryBundleIsAccepted`.
