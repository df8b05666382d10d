# The metered limit ignored inputs, and a held plan blocked small updates

**Found by** an independent test of plain use.

**Symptom.** With a limit of 5 MB, a build that kept 4.5 MB of a held build and added 4.5 MB crossed the modem. An update of 200 KB that shared scattered files with a held one stalled without end.

**Cause.** The limit applied to each demand, and an update has one for its own segments and one for each source of inputs. A held plan also stayed admitted, so it claimed segments that the site would not request.

**Fix.** The limit applies to the sum for a download, without the inputs that another running download requests in any case. A held plan loses its admission, so it claims only what has arrived, and is reviewed before it continues.

**Cost.** Followers do not store a held plan that has not started. After a small update has overtaken it, a held plan may be replaced, which costs a plan and its descriptors.

**Test.** `TestMeteredLimitCountsTheInputsOfAnUpdate`, `TestHeldPlanClaimsOnlyItsReceivedSegments`, `TestReleasedPlanIsReviewedAgainstTheUpdatesThatOvertookIt`.
