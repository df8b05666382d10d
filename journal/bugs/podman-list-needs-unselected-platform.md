# Adopting a podman list needed its other platforms

**Found by** an independent tester (a model), part: clients.

**How it showed.** `wisp adopt` of a manifest list failed offline if another platform of the list was in a registry. It was a regression of [the fix
for dropped platforms](podman-source-drops-platforms.md).

**Cause.** Every platform of a list was exported, also if one was selected.

**Fix.** If this machine's platform is selected, only that image is exported. `wisp adopt` tries the robot's platform first.

**Cost.** None.

**Test.** `TestPodmanListNeedsOnlyTheSelectedPlatform`.
