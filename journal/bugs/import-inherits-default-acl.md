# Imported files inherited a default ACL

**Found by** an independent tester (a model), testing robots.

**Symptom.** A file that only root could read was readable by another user in Docker and podman, after an import or a pull of a generated image.

**Cause.** A flattened layer has a directory before its files, so the engine created them below a default ACL that the original image had added later.

**Fix.** Each entry below such a directory has an explicit ACL. An empty one removes what it inherited. An import of release 2 whose image has a default ACL is repeated,
and the registry generates such an image again. A chain of Docker layers is judged by its current images, so one whose default ACL a later build removed keeps
the inherited entries until its next base, or until `docker/` or `podman/` is deleted from the data directory.

**Cost.** The generated OCI digest of an image with a default ACL changes. Its former digest still names the former layer. Other images keep their digests.

**Test.** `TestFilesDoNotInheritDefaultACL`, `TestLayerRemovesInheritedACLs`, `TestExportOfRelease2IsReplacedIfItHasADefaultACL`.
