# A node that reached no majority kept its generation

**Found by** an independent model's test of [the relay](broken-link-blocks-recovery-after-restart.md), which caused it.

**How it showed.** Five nodes restarted, and the one with the newest log reached only one other. None served, although the other four reached each other.

**Cause.** The relay let that node start the generation. Only its one neighbor could catch up, so two voters of five never established it. The timer that abandons a generation ends at the first promotion, and the leadership moved only in an established one.

**Fix.** The leader of a generation that is not established, and has gained no voter for 5 s, hands over to a random other voter. That changes no rule of a recovery.

**Cost.** Such a recovery takes 5 s more for each handover. While slow joins copy the database, the leadership can move without need.

**Test.** `TestLeaderOfAGenerationWithoutAMajorityHandsOver`.
