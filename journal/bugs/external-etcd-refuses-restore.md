# A restore into the same external etcd was refused

**Found by.** An independent tester (a model), in the part "operator".

**How it showed.** The new nodes served the old tags without files, and the restore reported that the cluster held versions.

**Cause.** The key prefix had only the cluster ID, which `--keys-from` keeps.

**Fix.** `init --keys-from` writes a random `instance_id`, which is part of the prefix in an external etcd.

**Cost.** Earlier releases refuse such a configuration. The old cluster's keys stay in the etcd.

**Test.** `TestExternalEtcdKeepsMetadataForAMoveButNotForARestore`.
