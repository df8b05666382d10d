# A rolled-back build was downloaded for a few of its files

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** A build that kept 10 of a rolled-back build's 300 files cost 16.9 MB instead of 659 KB. No byte crossed twice, so no checker saw it.

**Cause.** The leader awaited every bundle of another plan that had a shared file, without comparing bytes, even if no robot requested that plan.

**Fix.** A site gives up received bytes, or waits for another plan, only if fewer bytes then remain. The registry's comparison states which bundles each file needs and how much of each bundle is shared. Of a stopped plan, the leader takes what has arrived, and finishes a started file if that is cheaper. It selects again at every step, because a plan may stop while another waits for it. The stopped plan may then overlap later ones, so the lease marks it as suspended, and it is compared again when it resumes.

The simulation had no bundles or deltas, and could not see this kind of bug. A second one, of plain use, fails with the earlier engine, and found these in the first version of the fix: a successor stayed published after its tag had moved again; two stopped plans both finished one file; a resumed plan gave way to one without bytes; a file was finished as a base although the site had a better one; and a voided comparison counted as done.

**Cost.** A comparison has about 25 more bytes for each shared bundle. A pause costs one metadata write, and a resumption one round trip. Nodes of release 2 state no files, so with them a started plan supplies all its shared bundles. The start of a file crosses again if finishing it would need more bytes of other files.

**Test.** `TestSimulatedReleaseSequencesCostOnlyTheirMissingBytes`, `TestSimulatedReleasesCostOnlyTheirMissingBytes`, `TestComparisonStatesWhatEachSharedBundleSaves`.

Cases with several stopped plans needed [further fixes](stopped-plans-repeat-part-of-a-file.md).
