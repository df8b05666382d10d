# A reference's key blocked rollbacks and activations

**Found by.** An independent model's test.

**How it showed.** With keys in `[agent]` and in a reference, a failed map stayed published after a restart of the agent, and `wisp activate` reported a missing signature.

**Cause.** The verification opened the image without its repository, for which [the second signature rule](unsigned-image-starts-by-digest.md) accepted a repository's key only if the image was active.

**Fix.** Internal callers use `Image.FormatContentReference`, which has the repository.

**Cost.** None.

**Test.** `TestAnotherProcessActivatesAnImageThatARepositoryKeyHasSigned`.
