# A slow upload failed a docker:// source

**Found by** an independent tester (a model) of clients.

**Symptom.** Over a 20 Mbit/s upstream, the push of a 288 MB layer failed with a reset of the source's stream.

**Cause.** A push reads a layer only as fast as it uploads its files, the source ends an idle response, and any read error was final.

**Fix.** The download resumes at its offset, with a `Range` request or by skipping. It fails after three reads in a row without a byte. Spooling was rejected, because it needs disk space for up to 16 layers and does not survive a reset.

**Cost.** A source that stops sending fails after 90 s instead of 30 s.

**Test.** `TestRemoteSourceResumesInterruptedDownloads`.
