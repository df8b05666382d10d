# A rollback of the agent to release 3 activated a waiting update

**Found by.** An independent model's test.

**How it showed.** The agent's tag was rolled back at a site with a window, and the application changed outside it.

**Cause.** The installer started any binary, and release 3 activates the ready image.

**Fix.** Under a policy or a robot's own version, an agent's binary that lacks the name of `--activation-check` fails without a trial. Releases 3 and 4 state the same version.
The first fix ran the binary's help, which would have repeated without end for a binary that reboots the robot. A compressed or wrapped binary is not recognized.
Open: the launcher starts an installed release 3 if the confirmed binary is damaged. That agent replaces the manual activation. A stored rejection would stop it, but it would report that as a failure of the version, and a later state format would stop the installed `wisp run`.

**Cost.** To return to release 3, clear the policy first.

**Test.** `TestAgentDoesNotReturnToRelease3AtASiteWithAPolicy`.
