# Old builds and a cancelled update hid the image with a base

**Found by** an independent model's test.

**How it showed.** A file of 8 MB with 100 changed bytes was sent whole if its base was in a sixth image, or after a cancelled update in a fifth.

**Cause.** Two lists were cut. Only the four most similar further images were searched for files at new paths. And a manifest-only plan dropped the images that offered only earlier versions, so the site's request for the content did not name them.

**Fix.** A comparison records which new files a removed file resembles by name or size, and the first such image is added beyond the four. A manifest-only plan keeps all selected images, and the site names all of them.

**Cost.** A site checks more images for lost files after a cancelled update.

**Open.** Content that has changed both its name and its size by over 1/64 is still searched in only four further images.

**Test.** `TestOldBuildsDoNotHideTheBaseInAnotherImage`, `TestManifestOnlyPlanKeepsADeltaBase`.
