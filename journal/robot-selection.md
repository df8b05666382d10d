# Selecting single robots

## The problem

The smallest canary was a whole site. A second tag needed an edit on each canary, which then kept an old build under the first tag and was listed as up to date.
Everything that a tag knew was per site: sequences, withdrawals, retries and failures. Agents of release 3 ignore new fields, and drop them from what they relay.

## A robot's state in the registry

The options were compared by counting bytes and by counterexample. Only the last was built.

| Option | Outcome |
|---|---|
| Evaluate the selector at each read | An edit of a label would change versions without a sequence |
| The keys in each change, as the tag log had reserved | 34 bytes for each robot and change: 1.7 MB for a stage or pause of 50,000 robots. The rules for withdrawals would need a second form |
| **A robot is one more entry of the directory, and is forked from its site** | Its ID is stored once for all tags, and a change stays a bitmap. The rules are those of sites, with a parent |

A fork copies the site's sequences, ranks and withdrawals when the tag first names the robot. The model test gives each robot its own log from the tag's first change,
so it checks that a late fork loses nothing. A withdrawal from a site includes its robots, as one from the tag includes pinned sites.

## The record

| Option | Outcome |
|---|---|
| One signed record for each robot | The session and the relay grow with the site, and a peer could relay one robot's record to another |
| The site's record, with the robots' version objects beside it | An agent of release 3 that leads drops them, so a pinned robot could not verify any later record |
| The same, and the robot reads its version by digest | One more round trip, and the choice of a platform is no longer a function of the stored record |
| **The differences and the version objects inside the signed record** | Any agent relays them. Robots with equal differences share an entry, at 9 bytes each |

An override of one robot gives the whole site's record the sequence N+1 and the site's name. Otherwise the tag's own record, from an archive, would end the pin.
The cost is that no robot of that site moves its tag by an archive meanwhile.

A failed canary would have left an entry in every later record of its site, for a version that is withdrawn only from it. The site's list therefore has such a version if no other robot
there may return to it. `RollbackSequence` is the highest of the site's robots, which at worst cancels an outdated download. After 38 rollouts with canaries, of which 13 were rolled back,
the record of a push equals that of a site that was selected as a whole. A robot that was pinned back past versions of the tag does keep an entry.

## Whole sites

A selector that a site's own labels and all of its robots meet selects the site. That works beside agents of release 3, needs no IDs, and lets a new robot join its site's version.
`--robots-per-site` never does, even at a site with one robot.

## Nodes of release 3

Such a node would have read `--selector ring=canary --percent 100` as a release to everyone, and the pin of one robot as that of its site. The sites and the percentage of such a request
are therefore in new fields, so it sees a request without any and refuses it. No new route was needed. A status repeats its selector for the same reason.

## Expiry

A pin ends by an ordinary unpin, which any node writes once the cluster's uptime has passed the expiry. The stored uptime lags by up to 10 s, so one step is added: a pin ends late, never early.

## What went wrong

- I expected the download to need no change, because a leader already downloads for other platforms. But every robot deleted the plan once the canary held the image, so the canary had the only copy.
  Robots now keep the plan of a version that an override names. With the canary killed, completing an update of 1 MiB costs 0.6 kB, or 2.6 kB if it was the leader.
- A robot without a report counted as release 3 unless its enrollment described its machine. In a container there is nothing to describe, so a new robot was refused by name. The enrollment now has the feature level.
- One record gives two keys different versions at one sequence. A copy of a canary's disk that enrolls again would have kept the candidate, so an agent compares the stored version with its own at each start.
