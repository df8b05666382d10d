# A lagging release failed the check before a start

**Found by.** An independent model's test of the [restart policies and the check before a start](../restart-policies.md).

**How it showed.** While a lack of space or the update lock kept the tags at an intact earlier release, `wisp verify --before-start` failed.

**Cause.** It required every name of the active release, including its version names and the tag of an added member.

**Fix.** While the tags lag, it requires those of the earlier release instead. The test then showed that the cleanup dropped a member that the active release lacks before the other tags had moved; it now keeps that member.

**Cost.** Such a member's image stays until the tags move. Version names are not required meanwhile; an absent name starts nothing.

**Test.** `TestCheckBeforeAStartAcceptsAnEarlierReleaseWithOtherMembers`.
