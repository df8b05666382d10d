# Repository patterns belong to the site

**Problem.** Patterns were stored in tokens, but a leader downloads for its whole site, so the registry enforced the union of the patterns
of a site's robots. A robot that was limited to `app` could read `secret` as soon as a neighbor was allowed to, and one token without
`--repository` opened every repository to the site. A moved robot also carried its former site's images. Both had expected-failure tests.

**Decision.** One record for each site, with a registry-wide default for new sites. The union remains only for a site without a record:
during the upgrade from release 3, whose conversion then stores it, and after a restore of a snapshot that precedes the site.

| Question | Options | Choice |
|---|---|---|
| A token whose `--repository` differs from its site's | Replace the patterns; refuse; narrow but never widen | The last. Replacing widens the access of robots that the operator did not name, which is the bug. Refusing breaks release 3's documented way to limit a site, a new token with `--repository` |
| A change that a restore loses | Order the patterns in robots' certificates, as before; put them in the site's revocation list | The list. A certificate is issued only at an enrollment or renewal, so it misses a change, and its one number already orders name revocations. The list is signed, reaches the site at once, and robots of release 3 return it unread. Only sites whose patterns have changed get the field |
| Running requests | Let each handler read the patterns again; cancel the request | Cancel, as for a revoked token. A session and a segment stream keep their principal for days. This also replaced a wait for access inside each tag watch |
| A moved robot | Delete foreign references; refuse; a flag that accepts them | Refuse. With a wrong token, deleting would remove the running application's image. No flag is needed: `wisp site access` states the same decision where it is audited |
| Its older images and downloads | Keep; delete | Delete, if the new site is limited. The store does not know their repositories. They are a cache, so this costs bytes only |

**What the first version got wrong.** An independent tester (a model) found four leaks, three of them regressions. The conversion stored the union as if an operator had
chosen it, so it overrode a limited token that had not been used yet, and the certificates that robots return after a restore. A site's first patterns were in no list either.
Now only stated patterns have a version, reach the list and override tokens. Others are an upper bound on release 3's rule, so neither an upgrade nor a restore widens anything.
The move check missed a deleted identity, an image in use and a node of release 3. The agent now treats any first enrollment as a move, repeats the check, and does not start while an
image without a reference is in use.

A second test found that the check used the collection's meaning of "older image", which excludes what containerd retains. With the snapshotter, the documented steps therefore kept
the removed image. Counting it was not enough: containerd releases a snapshot only through the running agent, so an agent that exited would never have started again. It now waits.
The same test found that a wrong token kept the agent from starting at its former site too, that a standalone pull made an enrolled store look new, so its adopted images survived a move,
and that such a pull could add any image to an enrolled store. That pull now asks the registry with the robot's token first, because the certificate's patterns may be outdated.

**Limit.** The robot states its own references. The check stops a mistake, not modified software, which could copy the files in any case.
An agent of release 3 states none. The registry could use that robot's last report instead; that was not built, because it serves only the upgrade.
