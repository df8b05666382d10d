# A crash left the members' tags on two releases

**Found by** an independent tester (a model), checking the known issues.

**Symptom.** The agent was killed after the first of four tags had moved. Docker and podman then started members of two releases.

**Cause.** The agent moved and synced one tag at a time, and those tags were the only names of the members.

**Fix.** Each member also has a tag that never moves, `localhost/wisp-versions/MEMBER:sha256-HEX`. It is durable before the release is ready, and the active digest changes
in one write of the store's state. The documented way to start a release uses those two, so it never mixes releases.

The moving tags cannot be atomic: the engine's API takes one name in each request and stores each by itself, so a power loss or a crash of the engine can fall
between two. The agent sends all requests before it reads an answer, so the engine finishes them after the agent's death, unless that falls between two socket writes.
For containerd, all members' content is stored before the first record moves. Removing the old tags first was rejected, because a crash would leave nothing to start.

**Cost.** One more tag for each member of up to three releases.

**Test.** `TestVersionTagsSelectOneReleaseWhateverTheOtherTagsName`, `TestEngineHasEveryTagChangeBeforeItAnswersOne`.
