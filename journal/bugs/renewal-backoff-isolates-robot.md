# After an outage, robots with a retired certificate stayed out of their site

**Found by** an independent tester (a model), part: sites.

**How it showed.** Five robots were off during a key retirement, and started during an uplink outage of 8 minutes. Two of them had no peer and no
release 130 s after the outage. Release 2 needed 16 s.

**Cause.** Since robots [learn a retirement from peers](returning-robot-trusts-retired-key.md), they start to renew their certificates while the
uplink is down. The backoff of failed renewals grows to an hour, and peers refuse the robot meanwhile.

**Fix.** While the registry is unavailable, a robot with a retired certificate waits at most 30 s between attempts, also if it learns of the
retirement during a longer wait. So does a robot that must enroll again, such as a clone, which had the same backoff. A refusal still backs off.

**Cost.** Such a robot keeps dialing the registry during an outage.

**Test.** `TestOnlyARobotWithAUsableIdentityBacksOffDuringAnOutage`.
