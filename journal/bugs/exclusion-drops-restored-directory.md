# A directory pattern after an exception had no effect

**Found by** an independent model's test.

**How it showed.** `--exclude '**/*.pyc' --exclude '!opt/vendor'` dropped `opt/vendor/driver.pyc`. With `etc`, `!etc/*/*.conf` and `etc/private`, the excluded file reached the robots. Both pushes succeeded.

**Cause.** `MatchesUsingParentResults` of moby/patternmatcher skips a pattern that cannot change a directory's own result, and records it as not matching. The directory's descendants inherit that record.

**Fix.** Each pattern has its own matcher, which never skips it. `MatchesOrParentMatches` gives the same result, but matches every parent again for each entry, so its time grows with the depth.

**Cost.** Each pattern is matched against each entry that has no matching parent. A version that was pushed with such patterns gets another digest when it is pushed again.

**Test.** The last two rows of `TestExclusionFollowsDockerignore`.
