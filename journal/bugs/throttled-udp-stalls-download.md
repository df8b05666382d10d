# UDP that was throttled to 16 kbit/s never led to TCP

**Found by** a tester.

**How it showed.** A download of 7 MB had delivered 0.3 MB after 150 s, on an uplink that carried TCP at 5 Mbit/s.

**Cause.** The trial counted whole segments, and took a gap of 10 s for a pause. Below 26 kbit/s, every gap is longer.

**Fix.** The channel's watchdog counts the bytes of its packets every 100 ms. Two periods below 180 kbit/s start a trial even if they are unsteady.
Each consecutive win of TCP doubles the time until UDP is tried again.

**Reverted.** Below 0.7 Mbit/s, a trial needed only 24 s of remaining download instead of a minute. An independent model's test showed the cost on a link of 200 kbit/s that treats UDP and TCP alike:
an update of 1.3 MB took 1.28 link bytes for each byte instead of 1.05, and the next one 1.39, because the new channel had to find the policer again.

**Cost.** None measured.

**Test.** `TestTrialKeepsTCPOnlyIfUDPIsThrottled` covers the decision, and no test the watchdog's counting. The tester's script, with real processes, passes.
