# Clients never left a near node that refused them

**Found by** an independent model's test.

**How it showed.** With one edge cut off from the core nodes and another 150 ms further away, no site got a release, and commands failed.

**Cause.** A refusal only ordered its node last. The dial starts the next target after 100 ms, so the near node finished first every time.

**Fix.** A node that has refused is dialed only after the others have failed, or after a quarter of the time for which it has refused, up to 5 s.

**Cost.** While another node is silent, the end of an outage is noticed up to a quarter later. Leaving a near node takes about four times the distant one's handshakes.

**Test.** `TestCallLeavesANearNodeThatRefusesForADistantOne`.
