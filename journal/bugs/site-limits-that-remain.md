# Known issues of a site's downloads that remain

These were examined, and not fixed. None has been shown to be inherent.

| Issue | Why it remains |
|---|---|
| Two updates that start together share up to 64 KiB | Withholding inline parts does not suffice, because the registry compares no plan that small. Both tags' plans are pushed with their records, before either is a claim, so a comparison costs the second one round trips |
| A leader's disk fills, and a window crosses again | Not tried. Allocating each credit before its request also needs the leader to drain its credits before it yields, and the space checks to deduct those blocks. That puts a system call before every request, which can reorder them |
| A file or a base is only on an unreachable robot, in another repository | The lease records only the latest download of each series, and only the registry can compare images. Waiting would delay the update by the holder timeout whenever that robot is off for a shift |
| A base above 480 KiB is corrupt everywhere | It is read outside of the window and of replication, so a larger one could make a failure cost over 1 MiB. It would have to be a plan of its own |
| A change of build repeats up to 64 KiB | Those are the segments that decode to nothing yet. Finishing them downloads bytes of files that the next build may lack |
| An image that the site may no longer read prevents precomputation | That site gets a manifest first, and then a plan for the result of its search, whose request the registry cannot predict from the offer |
| One robot's pin keeps an archive from moving the tag of the others | Not tried. An archive's record has no overrides, so a robot cannot tell whether a later pin or stage selects it |
| Shared Wi-Fi with a short queue | Not tried |

The expected-failure test of a fast first pull after a search is removed: under the race detector, its plan once still had deferred parts after a minute. Whether the encoding was slow or never finished is unknown.
