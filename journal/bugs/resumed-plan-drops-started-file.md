# A resumed download gave up a file that it had started

**Found by** a developer (a model), with the site simulation.

**Symptom.** Two paused updates listed one file, and one had started it. After their resumption, its received part crossed the uplink again.

**Cause.** A resumed plan left each shared file to the other plan, even if that had none of it. If both resumed together, the other counted as compared, and sent that file from its beginning.

**Fix.** A started plan stays stopped until another that resumes has been compared. It keeps its started files unless the other plan runs, or has [requested or scheduled them](resumed-plan-delays-unsent-files.md) in other bundles.

**Cost.** The second of two resumed updates waits for one comparison. A node of release 2 still treats every listed file as shared.

**Test.** `TestSimulatedUpdatesThatResumeTogetherRepeatNoStartedFile`, and six seeds in `TestSimulatedStoppedPlansRepeatNoPartOfAFile`.
