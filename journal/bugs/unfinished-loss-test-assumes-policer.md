# Random loss in a small update slowed the following downloads

**Found by** a developer, in simulations of 800 random links, after a fleet run in which about 1% of the sites were slow without a fault. Whether it explains those sites is unconfirmed.

**How it showed.** After three updates of 200 KB, 3 of the 800 links needed 2.6 to 2.7 times their minimum for 5 MB.

**Cause.** A few losses start a test, which provisionally assumes a policer. If the transfer ended first, the next one dropped the test and kept the assumption. Behind a policer, transfers under 15 s send no probe.

**Fix.** An unfinished test with under 20% loss leaves no policer behind. The slowest link then needed 1.4 times its minimum.

**Cost.** None on five simulated policers, with updates of 200 and 500 KB.

**Test.** `TestRandomLossInSmallUpdatesIsNotTakenForAPolicer`.
