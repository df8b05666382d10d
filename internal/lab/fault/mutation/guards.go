package mutation

import "github.com/wisp-registry/wisp/internal/lab/history"

// Mutation removes one guard. Checker must then fail under Schedule.
type Mutation struct {
	Guard, Schedule, Checker string
	// Each match of pattern in the source files of directory, which is a glob, becomes replacement, as in regexp.ReplaceAll.
	directory, pattern, replacement string
	// substitutions are pairs of old and new text, which remove what would hide the missing guard.
	substitutions []string
}

// returnNil follows a pattern that matches the first line of a function.
const returnNil = "$0\n\treturn nil"

var mutations = []Mutation{
	{
		Guard: "pack-fsync", Schedule: "registry-power-loss", Checker: history.DurablePush,
		directory: "internal/registry/packstore/replica", pattern: `\w+\.Sync\(\)`, replacement: "error(nil)",
		// A push verifies its replicas with direct reads, which write them back.
		substitutions: []string{"durable.OpenUncached(", "os.Open("},
	},
	{
		Guard: "generation-check", Schedule: "slow-commits", Checker: history.DurablePush,
		directory: "internal/registry/metadata", pattern: `generation\.Revision != commit\.Generation\.Revision`, replacement: "false && $0",
	},
	{
		// A caller joins the running read, as with singleflight.
		Guard: "read-barrier", Schedule: "concurrent-pulls", Checker: history.LinearizableTags,
		directory: "internal/base/batch", pattern: `(?s)for pending := r\.dequeueRead.*?\n\t}`,
		replacement: `r.mutex.Lock()
			pending := r.queued[key]
			r.mutex.Unlock()
			pending.value, pending.err = r.read(ctx, key)
			r.mutex.Lock()
			delete(r.queued, key)
			r.mutex.Unlock()
			close(pending.done)`,
	},
	{
		// Reads use the local replica without asking the Raft leader.
		Guard: "quorum-read", Schedule: "isolated-nodes", Checker: history.PartitionSafety,
		directory: "internal/registry/kv", pattern: `clientv3\.WithRev\(revision\)\)\.\.\.`, replacement: "clientv3.WithRev(revision), clientv3.WithSerializable())...",
	},
	{
		// Any majority of the nodes may continue from its newest log, as in plain Raft.
		Guard: "recovery-reports", Schedule: "stale-majority", Checker: history.LinearizableTags,
		directory: "internal/registry/cluster", pattern: `func getSpareCount\(memberCount int\) int {`, replacement: "$0 return 1;",
	},
	{
		Guard: "zone-placement", Schedule: "zone-loss", Checker: history.DurablePush,
		directory: "internal/registry/packstore", pattern: `= node\.GetFailureDomain\(\)`, replacement: "= node.Name",
	},
	{
		Guard: "lease-epoch", Schedule: "isolated-nodes", Checker: history.LeaseFencing,
		directory: "internal/registry/lease", pattern: `func \(s \*Service\) CheckEpoch\(.*{`, replacement: returnNil,
	},
	{
		// An edge checks only the token of a credit.
		Guard: "edge-credit-check", Schedule: "isolated-edges", Checker: history.LeaseFencing,
		directory: "internal/registry/edge", pattern: `IsCredit: true`, replacement: "IsCredit: false",
	},
	{
		// Only credits that arrive over UDP are served despite their epoch.
		Guard: "datagram-credit-check", Schedule: "datagram-fencing", Checker: history.LeaseFencing,
		directory: "internal/registry/delivery", pattern: `added\.sentLog, added\.err = s\.service\.config\.BeginRead\(ctx, epoch\)`,
		replacement:   "$0\nif _, isUDP := s.sender.(channelSender); isUDP { added.err = nil }",
		substitutions: []string{"return c.sentLog.RecordSent(", "if c.sentLog == nil { return nil }\nreturn c.sentLog.RecordSent("},
	},
	{
		Guard: "object-fsync", Schedule: "unsealed-power-loss", Checker: history.AtomicImage,
		directory: "internal/agent/store", pattern: `func \(b \*Batch\) syncStagedFiles\(.*{`, replacement: returnNil,
		// The lab's disks have no volatile cache, so what pacing has written back would survive.
		substitutions: []string{"s.newBatch(!isEmpty)", "s.newBatch(isEmpty && false)"},
	},
	{
		Guard: "object-writeback", Schedule: "unsealed-power-loss", Checker: history.AtomicImage,
		directory: "internal/base/durable", pattern: `func writeRanges\(.*{`, replacement: returnNil,
	},
	{
		Guard: "object-syncfs", Schedule: "unsealed-power-loss", Checker: history.AtomicImage,
		directory: "internal/agent/store", pattern: `func \(b \*Batch\) syncFilesystem\(.*{`, replacement: returnNil,
		// Every update takes the path of a large first pull.
		substitutions: []string{"s.newBatch(!isEmpty)", "s.newBatch(isEmpty && false)", "maxFileSyncCount = 512", "maxFileSyncCount = 0"},
	},
	{
		Guard: "directory-fsync", Schedule: "unsealed-power-loss", Checker: history.AtomicImage,
		directory: "internal/agent/store", pattern: `func \(s \*Store\) syncShards\(.*{`, replacement: returnNil,
	},
	{
		Guard: "state-fsync", Schedule: "robot-power-loss", Checker: history.MonotonicRobots,
		directory: "internal/agent/store", pattern: `unix\.Fdatasync\(int\(file\.Fd\(\)\)\)`,
		replacement: "func() error { if false { return $0 }; return nil }()",
	},
	{
		Guard: "segment-fsync", Schedule: "site-power-loss", Checker: history.SingleTransfer,
		directory: "internal/agent/transfer", pattern: `func \(b syncBatch\) syncFiles\(\) error {`, replacement: returnNil,
	},
	{
		// A file's base is only ever the one that its path gives.
		Guard: "base-search", Schedule: "delta-sites", Checker: history.SingleTransfer,
		directory: "internal/recipe", pattern: `func selectFileBases\(.*{`, replacement: returnNil,
	},
	{
		Guard: "segment-verification", Schedule: "corrupt-segments", Checker: history.SingleTransfer,
		directory: "internal/protocol", pattern: `func \(d Descriptor\) VerifySegment\(.*{`, replacement: returnNil,
	},
	{
		// Damage to any object counts against every version.
		Guard: "damage-attribution", Schedule: "backup-object-damage", Checker: history.RestorableBackup,
		directory: "internal/registry/backup", pattern: `return versionFailures\[version\]`, replacement: "for version = range versionFailures {}\n$0",
	},
	{
		Guard: "connection-watchdog", Schedule: "failover", Checker: history.BoundedStall,
		directory: "internal/client", pattern: `go c\.runWatchdog\(\)`,
	},
	{
		// Every robot of a site takes the version of its canary.
		Guard: "robot-override", Schedule: "rollouts", Checker: history.SelectedRobots,
		directory: "internal/protocol", pattern: `slices\.Contains\(override\.Keys, key\)`, replacement: "true",
	},
	{
		Guard: "robots-per-site", Schedule: "stages", Checker: history.SelectedRobots,
		directory: "internal/registry/rollout", pattern: `missingCount := maxCount\n`, replacement: "missingCount := maxCount + 1\n",
	},
	{
		// A pull returns the record that its robot already has.
		Guard: "robot-tag-read", Schedule: "restarts", Checker: history.RobotViews,
		directory: "internal/agent/coordinator", pattern: `\tvar lastFailure string\n\tfor {\n\t\tresolution, err := c\.resolveThroughLeader`,
		replacement: "if known.Sequence > 0 { return known, nil }\n$0",
	},
	{
		Guard: "soak-time", Schedule: "stages", Checker: history.SoakedStages,
		directory: "internal/registry/*", pattern: `record\.Elapsed >= plan\.GetDuration\(\)`, replacement: "true || $0",
		substitutions: []string{"health.HealthySeconds < s.SoakSeconds", "false"},
	},
	{
		// Only the registry's timer measures a soak, and it does not notice the restart of an agent.
		Guard: "soak-answers", Schedule: "stages", Checker: history.SoakedStages,
		directory: "internal/registry/rollout", pattern: `health\.HealthySeconds < s\.SoakSeconds`, replacement: "false",
	},
	{
		// Each advance is made twice, as by two nodes. Only its condition on the sequence refuses the second.
		Guard: "stage-condition", Schedule: "stages", Checker: history.SoakedStages,
		directory: "internal/registry/fleet", pattern: `event\.Sequence != checked\.Sequence`, replacement: "false",
		substitutions: []string{"if err = s.advanceStage(", "_ = s.advanceStage(ctx, after.event)\nif err = s.advanceStage("},
	},
	{
		// Robots still defer to the peers that they reach.
		Guard: "restart-slots", Schedule: "restarts", Checker: history.RestartLimit,
		directory: "internal/registry/restart", pattern: `len\(s\.Holders\) >= cluster\.Policy\.MaxConcurrent`, replacement: "false",
	},
	{
		// A signature of any key is valid.
		Guard: "publisher-signature", Schedule: "rollouts", Checker: history.SignedImages,
		directory: "internal/publisher", pattern: `ecdsa\.VerifyASN1\(parsed, hash\[:\], signature\)`, replacement: "($0 || true)",
	},
}
