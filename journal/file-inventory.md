# Finding a file in the fleet

After a vulnerability is published, an operator needs to know which robots have the file. Release 3 could not answer that: a scanner reads a tag, but no OCI client
could pull the digest that the fleet status shows, and `wisp diff` omits deleted files. d8440dd added `wisp image files` and `wisp fleet find`.
This entry was written afterwards, from that commit and its code. No other design was built.

| Decision | Reason |
|---|---|
| No index of paths or digests. A search reads the manifests of the versions that robots have reported | A fleet has few versions at a time, and manifests already have every path and digest. An index would be further state for pushes, collections and restores to keep correct |
| Robots are not asked | Their last reports name their versions, so a search costs no uplink bytes and covers robots that are offline |
| A search is a job | Like `gc` and `diff`, it can outlast a load balancer's timeout |
| A node loads at most 4 manifests at once, and a search selects at most 10,000 files of an image | A manifest of 180,000 entries takes about 50 MB. A broader pattern is refused, not truncated |
| A robot without a report, or a version that is deleted or unreadable, is named, and the command exits 1 | An empty result would otherwise read as "no robot is affected" |
| Active and ready images are listed separately | A robot that waits for its window has the fix, and still runs the vulnerable file |
| `fleet find` refuses a token with `--repository`, and skips site data that the token may not read | The result would reveal the files of other repositories |
| No scanner or database of vulnerabilities | Existing tools supply the names and digests to search for |

A search does not cover a robot's previous image, to which a failed health check can return it. A pattern follows no symlink.

`TestFleetFindNamesTheRobotsThatHaveAFile` runs both commands against real agents, one of them with a ready image that is not active.
**The duration of a search was not measured.** It loads one manifest for each distinct version and platform in the fleet.
