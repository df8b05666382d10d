# Emulated leaders panicked at a plan review, and the controller waited for them

**Found by** a profiling run of release 4 with 20,000 sites, about 40 s into a download of several MB.

**How it showed.** Every shard of emulated sites panicked in `reviewPlan`. The controller waited until its step timeout. In other runs, the report lacked the core nodes' CPU time.

**Cause.** The emulation gave the updater no `Trust`, which only a review and a search use. A plain download needs neither, but a leader that took over 20 s for one window yielded its lease, and regained it as its site's only candidate.
It then resumed the plan without its request, so it knew only the plan's bases, and took its site's other versions for new content. With 800 sites, the logs had one review for each such yield.
The slow party was the edge, which the leader now takes into account. The controller only knew of a shard while that waited at a barrier. It read CPU time from `/metrics`, which also computes the gauges of every site, with a timeout of 3 s.

**Fix.** The updater gets the enrollment's trust. Each shard holds a request open, whose end fails the run. A monitor beside each node reads its counters and profiles from `--debug-socket`.
Profiles behind the admin token were the other option: an edge should not see that token, and an overloaded node delays handshakes and token checks just when it should be measured.
The socket first gathered the counters of all sites each second, and discarded them. That took 9% of the core nodes' CPU time in one run.

**Test.** `TestLeaderReviewsItsPlan`, `TestBarrierFailsWhenAShardExits`, `TestFleetRunsThroughAGateway`.

**Cost.** One flag of `wisp registry serve`, which is off by default.
