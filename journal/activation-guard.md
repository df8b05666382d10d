# One guard for activations and hooks

## Problem

Five functions could change the active image or make its hook due, and each had its own conditions. Three of them missed one:

| Path | Missing condition | Effect |
|---|---|---|
| A reference's first image | Not withdrawn | A pull that a rollback overtook started the withdrawn version |
| A tag that is followed again | Not withdrawn | Its hook started a version whose withdrawal the robot had stored |
| The end of the update lock, `wisp activate` | Complete | A damaged image replaced the intact one |

Reading the other paths showed the same gaps. A step that was due before a withdrawal ran after it, as did the ready hook and each further
attempt of a health check. A rollback took a damaged fallback if it had no other. And "complete" meant "no damage recorded", which says
nothing after a boot. The first start then hashed the image inside `--hook-timeout`, so a large healthy version failed.

## Decision

`checkActivation` in `store/guard.go` is evaluated in the same state write as each change of the active image (`setActive`) and each start of
a hook (`BeginStep`, `BeginAnnouncement`). It has two kinds of conditions, because they need opposite reactions:

| Kind | Today | Reaction | Later conditions of this kind |
|---|---|---|---|
| Eligibility, from stored facts | Complete, not withdrawn | The image is only held; the selection takes another | A publisher's signature |
| Preconditions, from the present | Verified since the mount | The image stays selected and waits | [An activation window, a local condition](activation-policy.md) |

With one kind, a robot would roll back merely because it had not yet hashed an image.

| Question | Options | Choice |
|---|---|---|
| A withdrawn first image | A reference without an active image; hold the image without a reference | Hold it. Every reader of a reference assumes an active image, and an empty `active_digest` means "the ready one" in reports. The files remain a base for the next update |
| Where the verification is recorded | In the state, with the mount's ID; in the process | In the process. The fingerprints already spare a second hash, and a verification must also work on a read-only disk |
| When it runs | Under the update lock; before it; in the background | In the background, before the lock. Applications would wait minutes for the lock, and a self-update's trial has a deadline |
| A due step whose image is refused | Count a failure; wait; return to the fallback | Return to the fallback, without a rejection, so that a repair or a new release brings the image back. An image that has passed before waits for the site's untried version, as it did |
| A health check whose image is refused between attempts | Leave the step open; restart the steps | Restart them. Three open attempts count as a reboot loop |
| The status entry of a damaged ready image | Omit it; list the active image; list it with `is_damaged` | The last. Scripts read `active_digest` there, and the active image's sequence would make a robot's sequence fall |

A pull now ends its download at a rollback, by the same test as a followed tag, and continues with the latest record.

## Failures in machine-readable outputs

`rollout wait --json` printed nothing when it failed, `wisp_agent_stalled` ignored failed activations, and no metric showed a withdrawn active
version. Such a robot now counts as behind in `wisp_tag_robots_behind` and `up_to_date_count`. It still counts as ready in `rollout wait`,
because an operator with manual activation waits for that before `wisp activate`; `--active` waits for the activation.

A pause returns a site without a working robot to the tag's version, so its robots stop reporting the failure. The page counted them from the keys
that the pause stores, but showed them as ready. The same keys now mark their rows. Storing each failure's text too would let the tag's record grow with the fleet.

## Tests

`TestNoOperationStartsAnIncompleteOrWithdrawnVersion` applies random operations to a real store, and compares each activation and each hook with
its own record of withdrawals and with the bytes on the disk. At the end it removes all causes, and requires that the tag's version becomes healthy.
Its first failures were its own: a reopened store is no new mount, so it must also invalidate the fingerprints.

## What remains

- A robot cannot act on a withdrawal that it has not received. If no robot of the site follows a tag, a pull of it completes the version that it read.
- A process trusts its own verification until a read, a start, the watcher or the scrub finds damage. A start checks again in any case.
