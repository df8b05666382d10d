# A start directly after `wisp activate` used the previous image

**Found by** an independent tester (a model), testing one robot with its container runtimes.

**Symptom.** `wisp activate REF && docker run localhost/REF` started the previous version 14 of 15 times, as did podman and containerd.

**Cause.** The command wrote only the store. The agent moved the runtime's name at its next poll, up to a second later.

**Fix.** The command asks the agent to register the image, and waits for that. It fails if the runtime does, or if no agent runs in a data directory that has been used with a runtime.
The image is then active in the store, and the agent moves the name when it can.

A second tester (a model) found two gaps in the first version (activate-without-agent-starts-old-image). It succeeded without an agent under containerd, whose next start could still precede the move; the agent now also registers before it reports readiness. And it failed for a second after a
restart of containerd; the agent now tries for 10 s.

**Cost.** One route of the local agent. An agent of release 2 lacks it, and keeps the delay. `TestVersionTagsSelectOneReleaseWhateverTheOtherTagsName` needs an
activation that moves no tag, so its set-up now calls the store instead of the command.

**Tests.** `checkActivateReturnsAfterRegistration` in `TestRuntimeConformance`.
