# A leader without the bases stalled its site

**Found by** a run with 2,400 robots.

**Symptom.** The leader lacked the image that the plan used as its base. The uplink was idle, and no status showed a reason, until the leader had copied the changed files' bases: up to 40 s in that run, and without a bound on a slow link.

**Cause.** Bundles were requested only after that copy, so that none could lose its base.

**Fix.** After 10 s the status says why the site waits. After 30 s the leader publishes the plan's bases. Followers that hold them test their uplinks, as they do for a disconnected leader,
and the leader yields to one that succeeds, unless that would leave an unmetered uplink. Such a follower already ranks first in releases 3 and 4.

Two attempts were removed: [a yield without that test](base-copy-moves-update-to-modem.md), and [one window during the copy](../base-distribution.md#downloading-during-the-copy), which weakened Single transfer.

**Cost.** The site waits for up to 30 s and a takeover. The test and the takeover cost two handshakes. If no holder of the bases has a suitable uplink, the site waits for the copy.

**Test.** `TestSimulatedLeaderThatCopiesBasesSlowlyYieldsToAHolderWithAnUplink`, `TestLeaderYieldsDuringItsCopyOnlyToASuitableHolderOfTheBases`, `TestSimulatedLeaderRequestsNoBundleWhileItCopiesBases`.
The random schedules have copies of up to 5 s and of up to 2 minutes ([how they count idle time](successor-without-bases-idles-uplink.md)).
On real processes with a LAN of 8 Mbit/s and 52 MiB of bases, their holder was ready after 48 s, and the former leader after 142 s, without repeating its copy.
