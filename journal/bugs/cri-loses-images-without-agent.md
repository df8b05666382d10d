# CRI found no image if containerd had started without the agent

**Found by** an independent tester (a model), testing one robot.

**Symptom.** After containerd started while the agent was down, no pod started, although `ctr` listed the images.

**Cause.** The CRI plugin fills its image cache once, omits the images whose snapshots it cannot read, and afterwards reads only events. The agent found its records right, so it caused none.

**Fix.** After each start, once containerd reaches the snapshotter, the agent updates every record in the namespace `k8s.io` without changing it. That includes ordinary images.

**Cost.** One request for each record at each start of the agent.

**Test.** `TestCRIFindsImagesAfterStartingWithoutTheAgent`.
