# An option's value hid the container of a health check

**Found by** an independent tester (a model), whose part was the fixes to activation and identity.

**Symptom.** With `docker run --hostname app localhost/app:latest`, the container outlived the check's timeout.

**Cause.** The first argument that equalled the image's short name was taken for the image.

**Fix.** The search continues after an argument that may be an option's value. Trying every argument would let a command that ends in the image's name match the application's container.

**Cost.** None.

**Test.** `TestClientMatchesContainerWhenOtherArgumentsEqualTheImageName`.
