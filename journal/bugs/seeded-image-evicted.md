# A seeded image was evicted before its use

**Found by** an independent tester (a model), part: robots.

**How it showed.** An archive was loaded at a pinned site. Another tag's update evicted it, and the whole image crossed the uplink after the pin
ended.

**Cause.** An archive that does not move the tag was held as an older image, within `--disk-budget`.

**Fix.** It is held like an adopted image. That alone would last for 16 images of any tag, so the count starts only at the next update of the
archive's tag.

Every load also holds and announces the image before it prepares container runtimes. If Docker was down, peers learned of the tag but not of the
content, and downloaded it.

**Cost.** One optional field in `state.json`; if release 2 drops it, the count starts at once. An outdated archive occupies space until it is
released.

**Tests.** `TestArchiveOfAPinnedSiteOutlastsCollections`, `TestPeersGetAnArchiveThatTheContainerRuntimeRefuses`.
