# A limited token learned other sites and repositories

**Found by.** An independent model's test.

**How it showed.** A rollout by percent of one site's data listed every site. `wisp rollout status` showed a token for `acme/*` the patterns of another customer's site.

**Cause.** Without followers, a percentage was of all sites. Reasons were free text, written for callers who see the fleet.

**Fix.** A percentage is of the sites that may read the repository. Without followers, a token with patterns selects only sites whose own patterns name it. For a token with patterns, the status and the soak replace a site's patterns, and a
stall that names another of the robot's repositories, with a general reason.

**Cost.** None. A site's status token still sees the digest of any tag that its robots name.

**Test.** `TestLimitedTokenLearnsNoOtherSiteOrRepositoryFromARollout`, `TestLimitedTokenSelectsByPercentNoSiteOfAnotherCustomer`.
