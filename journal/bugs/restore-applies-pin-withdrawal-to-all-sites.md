# A restore applied one site's withdrawal to all sites

**Found by** an independent model's test.

**How it showed.** A site was pinned back from v2. After a restore that lost nothing, a robot of another site kept a failing v3 instead of returning to v2.

**Cause.** Every returned withdrawal was stored for the whole tag.

**Fix.** A record whose change survived is ignored, as are the withdrawals that the registry has for a site whose pin is unchanged.
Other lost withdrawals still count for all sites. A record does not say whether a pin or a rollback withdrew a version, and limiting it to its site would release a rolled-back version elsewhere.

**Cost.** If the pin itself was lost, other sites still lose that fallback.

**Test.** `TestReturnedRecordWidensNoWithdrawalThatTheRegistryStillHas`.
