# A node of release 3 ignored two uplink settings

**Found by** an independent model's test.

**How it showed.** During a rolling upgrade, `wisp uplink set --max-metered-update` and `--heartbeat-interval` exited 0 and stored nothing if they reached a node of release 3. `fleet status --limit` printed every robot.

**Cause.** Release 3 ignores unknown fields, and the command took its success for proof that they had applied.

**Fix.** The command compares the returned settings with its request, and fails. It cuts the page itself from the status of such a node.
A form that release 3 refuses would apply none of the other flags, but release 4 would refuse it too.

**Cost.** None.

**Test.** `TestOptionsThatANodeOfRelease3IgnoresFailOrApply`.
