# Unusual but usable images were refused

**Found by** independent testers (models).

**Symptom.** A Nydus image got 400, a gzip layer with zero padding was "corrupt", and so was a Docker archive with an edited config.

**Cause.** Every media type below `application/vnd.oci.image.layer.` counted as a tar archive. Both gzip decoders expected another member after the last. The config's error was the generic one of a blob.

**Fix.** A layer type without `.tar` makes the image an artifact. Both decoders accept trailing zeros, as gzip(1) does. The edited archive is still refused, with the cause and the remedy.

**Cost.** A padded layer keeps its original form.

**Test.** `TestGzipMayEndWithZeroPadding`, `TestUnusualLayersAreStored`, `TestDockerArchiveWithEditedConfigIsRefusedWithRemedy`.
