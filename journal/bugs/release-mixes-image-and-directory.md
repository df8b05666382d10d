# A release's image ran beside the previous release's files

**Found by.** An independent model's test.

**How it showed.** If the copy did not fit, or `wisp pull` ran without the agent, starts got the new image while `current` named the old files.

**Cause.** The active image changed first. The copy and the symlink followed in the hook's step, which could wait without limit.

**Fix.** The copy is a condition of the change, like a window, so only the agent makes it. Two writes remain, and `wisp activate` needs no agent. So until the hook's step has ended, starts and the runtimes'
names use the image that the symlink names. Switching the symlink with the state was rejected: it would precede `on_ready`, and still leave a gap for a crash.
The first version made a newer map wait for the whole health check of a broken one, which a script showed. That check now copies in the background, and ends when the copy is ready.

**Cost.** A copy takes its space before the window opens. Without the agent, `wisp pull` and `wisp activate` no longer change what such a reference starts. The first version left out [a first image](wiped-robot-mixes-image-and-directory.md).

**Test.** `TestStartsGetTheVersionThatTheSymlinkNames`, `TestImageBecomesActiveOnlyWithItsFiles`, `TestNewerFilesEndARunningHealthCheck`.
