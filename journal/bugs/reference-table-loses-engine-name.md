# A reference in `[[agent.reference]]` lost its name in the engines

**Found by** an independent model's test.

**How it showed.** `localhost/robot/navigation:stable` kept starting a member of a release that nobody followed, although a table followed that image.

**Cause.** The runtimes start before the enrollment, and copied the list of followed references before the tables were added to it.

**Fix.** Their list includes the tables, with the site of the stored enrollment for site data.

**Cost.** None.

**Test.** `TestFollowedReferenceOwnsANameThatTwoNeed`.
