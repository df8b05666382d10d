# Limits that were examined and left

| Limit | Why it remains |
|---|---|
| A node on a completely full filesystem is down | etcd must write its log before it votes |
| Below three quarters of the reserve, new updates stall | A collection already runs every 5 minutes then, and evicts unused plans. Beyond that, a plan would have to use the space that protects etcd, or be served without being stored |
| A restart in a pair rewrites both databases | Keeping the running node's etcd needs a rule that the recovery model lacks, and [is estimated at 6.5 s](../pair-isolation.md) |
| `planIndex` and `visibility.Index` grow until a restart | By one entry for each plan and manifest. Both keep entries on purpose, for plans and images that sites still use after their records have gone |
| `rollout.State.sites` has an element for each selected site | It shrank by a pointer and the site's ranks. The rest is the site's sequences |
| `wisp uplink usage --site` reads all sites | That is 1.6 MB for each month at 50,000 sites |
