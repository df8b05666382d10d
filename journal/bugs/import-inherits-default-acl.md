# Imported files inherited a default ACL

**Found by** an independent tester (a model), testing robots.

**Symptom.** A file that only root could read was readable by another user in Docker and podman, after an import or a pull of a generated image.

**Cause.** A flattened layer has a directory before its files, so the engine created them below a default ACL that the original image had added later.

**Fix.** Each entry below such a directory has an explicit ACL. An empty one removes what it inherited. The registry generates such an image again,
and [a thin layer repairs an import of release 2](upgrade-with-default-acl-stops-updates.md).

**Cost.** The generated OCI digest of an image with a default ACL changes. Its former digest still names the former layer. Other images keep their digests.

**Test.** `TestFilesDoNotInheritDefaultACL`, `TestLayerRemovesInheritedACLs`, `TestExportOfRelease2IsReplacedIfItHasADefaultACL`.
