# Splitting the metadata store, and converting its records

**Problem.** `metadata.Store` had 171 methods, from etcd's retries to rollouts, and 51 of the last 388 commits had changed its package. Three redesigns of its records
were due at once, each with its own conversion.

| Option | Result |
|---|---|
| One package for each subject | Rejected after listing the references. A push commits a version and a tag in one transaction, an enrollment a robot and a token, and a restore reads them all. Each pair needs an import cycle or an interface with one implementation |
| Embed one type for each subject in `Store` | No call changes, but the type still has every method |
| Package `kv` for tables and transactions, and one type for each subject in `metadata` | Chosen. Files stayed where they were, so changes that were under way merged by line |

A program that used `go/types` rewrote the 183 files with calls. The largest types are now those of robots and tags, with 51 and 41 methods. The restore fence, the caller's
token and the audit entry were conditions inside `Commit`. They are now one interceptor, so `kv` knows no subject.

The rewrite missed code in strings: two mutation tests name source text, and failed only in the full suite.

## Conversions

| Question | Options | Choice |
|---|---|---|
| When | At each node's start; once all nodes are upgraded | The second. The format version is recorded first, so no node of release 3 starts on converted records |
| Progress | One number; one record for each name | Names. A conversion can be appended without a new format version, and runs on clusters that have finished the others |
| A restore | Convert the snapshot in the command; convert the restored tables | The tables. The restore's last transaction deletes the records of progress, so there is one implementation. Conversions commit under the restore fence, so one that overlaps a restore is not recorded as finished |
| A node fails meanwhile | Wait for its restart; let any node continue | Any node, within 10 s. Each conversion must therefore be idempotent, and safe beside itself |

**Cost.** Each subject's readers must handle records that are not yet converted. That code is in the files named `*_release3.go` and `*_conversion.go`.
