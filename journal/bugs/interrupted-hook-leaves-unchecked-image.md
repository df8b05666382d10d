# An interrupted or deferred hook left an unchecked image active

**Found by.** An independent model's test.

**How it showed.** After a reboot during the hook, or a self-update between the change and the hook, starts used a broken image until the next window, without check or rollback.

**Cause.** The change and its hook each need the window and the activation check, but only the change selects what starts use. The agent's own restart could also come between them.

**Fix.** A hook with an interrupted attempt, or after a boot since the change, needs only a slot, unless a runtime or a published directory still had the previous image at that boot. Any other deferred hook reverts the change: `Activation.Replaced` keeps the healthy image until the hook begins.
The change of the agent's own reference is the supervisor's last step. Exempting every hook after its change was rejected, because a slow engine would then restart a robot that has left its dock.

An independent model's test found that the first version reverted a reference that the shared hook of another had already restarted, so a withdrawn image kept running. Counting that hook as a boot then restarted the service of a separate hook after the robot had left its dock.
The agent cannot tell what a command restarts, so such a change is neither reverted nor exempted, which is still open. A reverted image gets its own hook if its successor is rolled back. That version also took a failed activation check for a runtime's delay, and reverted a change that `wisp pull` had made before the robot had any conditions.

**Cost.** A hook that a reboot has interrupted can run while the activation check fails. A reverted change repeats the registration with the runtimes.

**Test.** `TestInterruptedHookIsRepeatedWithoutTheActivationCheck`, `TestChangeIsRevertedWhileItsHookIsDeferred`, `TestBootBetweenAChangeAndItsHookBeginsTheRestart`, `TestChangeThatAnotherHookMayHaveStartedWaitsAndIsNotReverted`, `TestHookRunsForARevertedImageWhoseSuccessorIsRolledBack`, `TestSelfUpdateFollowsTheRestartOfTheApplication`.
