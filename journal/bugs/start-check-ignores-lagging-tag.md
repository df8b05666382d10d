# `wisp verify --before-start` passed, and the engine started a damaged image

**Found by** an independent tester (a model), with Docker and podman.

**Symptom.** After a pull without an agent, damage to the engine's copy and a boot, the command succeeded. The container then read a wrong byte.

**Cause.** The check read the record of the store's active image, and took an absent record for nothing to verify. The engine's tag still named the previous import.
Nothing else verified that import either, because a retained image counted as used only with a container or a user's tag.

**Fix.** The check fails while a reference's tag names an unverified or corrupt import, which makes the command reconcile the engine. Such a tag also counts as a use of a retained
image, so an intact one still starts if the active image cannot be imported.

**Cost.** One request to the engine, only while an unverified or corrupt import exists.

**Tests.** `TestVerificationBeforeAStartCoversTheImageThatTheTagNames`.
