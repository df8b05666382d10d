# `--min-free` blocked the repair of the active image

**Found by** an independent tester (a model), testing sites.

**Symptom.** Other programs had left less than `--min-free`. A damaged file was removed, its replacement was refused, and the application could not start.

**Cause.** A repair had the space checks of an update.

**Fix.** Each check names the manifest that it serves, and has no margin while that is an active image with recorded damage.

**Cost.** Such a repair takes its files and their download from the space of other programs. The repairs of other images still wait.

**Test.** `TestOnlyARepairOfTheActiveImageUsesMinFree`.
