# CRI found no image if containerd had started during a pause of the agent

**Found by** an independent tester (a model), testing one robot.

**Symptom.** CRI listed no image after the agent had resumed.

**Cause.** The [earlier fix](cri-loses-images-without-agent.md) updated the records once for each start of the agent, not of containerd.

**Fix.** Each new connection to the snapshotter repeats those updates.

**Cost.** One request for each record at each start of containerd.

**Test.** `TestCRIFindsImagesAfterStartingWhileTheAgentIsUnreachable`.
