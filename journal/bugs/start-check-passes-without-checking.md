# `wisp verify --before-start` passed although the engine's name selected a wrong image

**Found by** an independent model's tests, in seven scripts.

**How it showed.** The command exited 0, and Docker or podman then started an unsigned, a withdrawn, an earlier or a corrupt image, a program without its mode, or nothing.
For a user other than root, with an unmounted data disk, or after an upgrade on a full disk, it read nothing at all.

**Cause.** It checked the importer's records of the active images, and not the engine's names. Each absent fact counted as nothing to check: a zero active image, a missing record,
an unreadable `config.json`. An [earlier fix](start-check-ignores-lagging-tag.md) had added one such case.

**Fix.** `checkNames` lists the engine's tags at every call, and must account for each. A tag passes if its import is verified and intact, and if `Store.CheckNamedVersion` allows its version.
The command repairs while that fails or a tag lags, and succeeds only after the check has. It fails without a store, a runtime, or the socket of an engine that has a directory.
The snapshotter applies the same version check to its records.

A tag that cannot move, for lack of space or under the update lock, may stay on an earlier version that is allowed. Refusing that too would have been shorter, but would stop the application for
every update without space. If that version is unsigned, withdrawn or has failed, the tag is removed; under the lock, only if it is unsigned.

The first version refused every unsigned or withdrawn reference. The agent's own image or a forgotten pull would then have stopped the application, so that applies only to followed references.

**Cost.** Two listings of the engine's images for each call. The command now fails, and the unit stays down, while an active image is withdrawn and waits for its window, although `wisp run` starts it.
It also fails while a copy with another mode or owner cannot be repaired.

**Test.** `TestStartDecision`, `TestCheckBeforeAStartFailsIfItCannotCheck`, `TestCheckBeforeAStartRepairsTagsModesAndHardlinks`, `TestTagLeavesAFailedVersionEvenIfTheFallbackCannotBeImported`.
