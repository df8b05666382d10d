# A stale extension overrode manual activation

**Found by** an independent model's reading of the fix of old-lock-mixes-image-and-directory.

**How it showed.** After a return to an agent of release 4 with `--manual-activation`, this release's commands took the activation for automatic.

**Cause.** `state-extension.json` said that the state selected manual activation only for earlier commands. An earlier agent leaves that file, and its writes look like a command's.

**Fix.** Automatic activation is marked by an entry of `checked_references`, which an earlier command keeps and an earlier agent replaces at its start.
Assuming manual activation after every earlier write was rejected: it would stop rollbacks until the agent has written again.

**Cost.** None.

**Test.** `TestManualActivationOfAnAgentOfRelease4Applies`.
