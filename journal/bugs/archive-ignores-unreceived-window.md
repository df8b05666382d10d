# An archive restarted robots outside a window that their site had not received

**Found by.** A model, by reading the code.

**How it showed.** The window of an offline site was set, and an archive was loaded there. Its robots restarted at once.

**Cause.** A record names the policy's revision only if it was read for a site.

**Fix.** An archive lists the revision of each restrictive policy. The robot that loads it adds its site's to the resolution, which it stores and relays. That is unsigned, because it can only delay a restart.
Carrying the policies would gain nothing, since windows and slots need the registry, and would show every site's name to a pull token.

**Cost.** Up to 18 bytes for each site with a policy. A pull token can confirm a guessed name of such a site. Agents of release 4 ignore the revision.

**Test.** `TestArchiveWaitsForAPolicyThatTheSiteHasNotReceived`.
