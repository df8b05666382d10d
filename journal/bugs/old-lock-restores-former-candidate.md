# An earlier release's lock command restored a former candidate

**Found by.** An independent model's test.

**How it showed.** A moved canary returned to a rolled-back version if `wisp lock` of release 3 or 4 had activated the next one.

**Cause.** That command rewrote the state without `former_versions`, and made the replaced image the fallback. The stored record already named the new site, so the move was not seen again.

**Fix.** `state-extension.json` has a copy of those lists. A state without the mark of this release is completed from it, and its fallback is selected again. The state stays the authority, so the two files need no common commit.
`unlisted_withdrawals`, which earlier releases keep, was rejected: the next complete record clears it, and it cannot hold `override_versions`.

**Cost.** One more synced write when the lists change. A full disk may refuse the file's creation; the write of the state then succeeds without it.

**Test.** `TestCommandOfRelease4RestoresNoFormerVersion`.
