# A pin published site data

**Found by.** An independent model's test.

**How it showed.** After one site was pinned to its own data under a shared tag, every pull token and site could download that version by its digest.

**Cause.** A rollout selects the sites that receive a version, but records it in the tag's repository. Access follows repositories, and outlasts an unpin.

**Fix.** `ChangeRollout`, which every start and pin passes, refuses site data as the source unless the tag is data of the same site. `wisp tag set` and
`wisp release create` still publish, as the manual says: they select no site, so they suggest no privacy.

**Cost.** A staged rollout of site data to a shared tag needs a `wisp tag set` first.

**Test.** `TestRolloutDoesNotPublishSiteData`.
