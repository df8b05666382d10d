# Added nodes that could not join blocked their own removal

**Found by.** An independent model's review.

**How it showed.** With three voters and four added nodes, `wisp cluster remove` refused each of the four: three of the six remaining nodes are no quorum.

**Cause.** The check counted nodes that no write quorum counts.

**Fix.** It does not apply to the removal of such a node.

**Cost.** None.

**Test.** `TestAddedNodesThatCannotJoinAreRemoved`.
