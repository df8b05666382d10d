# Rolled-back rollouts overflowed a tag's record at 12,500 sites

**Found by** an independent tester (a model), whose part was the cluster.

**Symptom.** After 14 rolled-back rollouts to half of the sites, the next exceeded etcd's request limit. Each change of the tag took up to 10 s before that.

**Cause.** Each candidate selects other sites, so nearly every site became a group. Each group kept at least eight withdrawn versions, and every lookup of a site scanned all groups.

**Fix.** The budget counts a group's other fields too, and a list can shrink to one version, which merges groups. Lookups use maps.

**Cost.** In that workload a site's record lists about its last four withdrawn versions, and the table stays below 700 KB.

**Later.** [A tag's log](../tag-log.md) has no such budget.

**Test.** `TestRolledBackRolloutsOfManySitesAreAllRemembered`.
