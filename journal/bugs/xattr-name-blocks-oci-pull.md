# An xattr's name blocked OCI pulls

**Found by** an independent tester (a model) who followed leads from the code.

**Symptom.** A `rootfs:` push with the xattr `user.key=name` succeeded, and its manifest then got 400.

**Cause.** The name becomes a PAX key, which cannot contain `=`.

**Fix.** The push refuses the file, and names it and the xattr. No other source can have such a name. For a version that is already stored, the error of a pull or import names them too. Omitting the xattr would have given runtimes different trees.

**Cost.** Such a directory can no longer be pushed for use with mounts alone.

**Test.** `TestDirectoryWithXattrThatNoLayerCanHoldIsRefused`.
