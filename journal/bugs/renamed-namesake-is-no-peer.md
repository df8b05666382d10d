# A renamed robot was never reported

**Found by** a developer (a model), by repeating the case of [returned-robot-displaces-replacement](returned-robot-displaces-replacement.md).

**Symptom.** A removed robot returned beside its replacement and got a suffixed name. Fleet status said that it had not reported, and `rollout wait` failed.

**Cause.** The leader had dialed it while it still had its replacement's name, and did not dial that address again until the replacement left.

**Fix.** An address at which another process has a member's name is dialed again after a delay.

**Cost.** One LAN handshake every few seconds while two agents share a name.

**Test.** `TestNamesakeOfAMemberJoinsAfterItsRename`.
