# The fifth tag of a repository lost its delta base

**Found by** an independent tester (a model), whose part was sites.

**Symptom.** 100 changed bytes cost 20 MB.

**Cause.** A search named only the first four images of the repository, by name.

**Fix.** The request for the manifest names every image, and the request for the content uses those that the registry has selected, then the newest images of the requesting robots. Searching for the files of all 32 images would have cost far more memory and LAN traffic.

**Cost.** Up to 1 KB in that request.

**Test.** `TestSearchOffersEveryImageAndKeepsTheBaseThatTheRegistrySelects`.
