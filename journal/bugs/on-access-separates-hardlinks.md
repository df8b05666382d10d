# Verification on access separated hardlinks

**Found by.** A model's review of the known issues.

**How it showed.** With `--verify-on-access` on a filesystem without a UUID, a write to a hardlinked file left its other links unchanged.

**Cause.** The verifier's FUSE layer has no UUID either, and overlayfs omits its index if two lower layers have none.

**Fix.** If the mount has no index and the image has hardlinks, the start is repeated with whole verification. Reading the UUID beforehand needs Linux 6.9.

**Cost.** The first such start after a boot reads the whole image.

**Test.** `TestWriteChangesEveryHardlinkOnAccessWithoutAUUID`.
