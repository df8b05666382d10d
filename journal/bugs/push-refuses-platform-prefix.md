# A push refused `--platform linux`

**Found by.** A developer (a model), by reading.

**How it showed.** The command failed with `invalid --platform`. In release 2, that value selects every Linux platform of the source.

**Cause.** [The validation of settings](invalid-settings-are-accepted.md) treated the flag of every command as one complete platform.

**Fix.** A push is exempt. It fails by itself if the value selects nothing, or is incomplete for a `rootfs:` source.

**Cost.** None.

**Test.** `TestPushAcceptsAPlatformPrefix`.
