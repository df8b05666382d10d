# One default ACL stopped updates after an upgrade

**Found by** an independent tester (a model), testing robots.

**Symptom.** With less than twice the image free, no update reached Docker after an upgrade from release 2.

**Cause.** The [fix of inherited ACLs](import-inherits-default-acl.md) forgot every import that had a default ACL, so only a whole import could follow.

**Fix.** The records stay, with the directories that have a default ACL in any of the engine's layers. A thin layer rewrites the entries below those and their hardlinks.
Activations and rollbacks do not wait for it. Reading the layers also finds a default ACL that a later build removed. With a storage driver other than overlay,
[an export is read](removed-default-acl-stays-inherited.md).

**Cost.** One walk of the layers after the upgrade. The repair needs room for the files below those directories, as an update of them would.

**Test.** `TestThinLayerRepairsTheInheritedACLsOfRelease2`.
