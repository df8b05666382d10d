# The chart misread its values

**Found by.** An independent model's test.

**How it showed.** `tag: 20270110` became `2.027011e+07`, and `backups:` gave no CronJob. By reading, one stuck Job stopped all later backups, and temporary files could get a node evicted.

**Cause.** The chart had no schema, the Job no deadline, and `/tmp` was an `emptyDir`.

**Fix.** It has a schema and a deadline of 23 hours, and `TMPDIR` is the data volume.

**Cost.** A values file with an unknown key no longer installs. No kubelet has run the eviction.

**Test.** `TestChartRefusesValuesThatItWouldMisread`.
