# A restore lowered a tag's sequence

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** Two forced quorums and a restore within 16 minutes gave a lower sequence, and a robot stalled.

**Cause.** Each floor exceeded the last by 10^9, or 1,000 s of the clock term. The backup does not know floors that are ahead of the clock.

**Fix.** The step is 10^6, or one second. A refused restore no longer raises the floor.

**Cost.** If the clocks are wrong, a floor covers 10^6 moves of one tag, or grants of one lease, since the previous floor, instead of 10^9.

**Test.** `TestRepeatedCounterFloorsStayNearTheClock`.
