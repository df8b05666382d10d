package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/registry/kv"
)

// BenchmarkCommitDuringMaintenance reports the duration of commits during each background task of a member that has as many keys as
// one with 50,000 sites, and two releases of history.
func BenchmarkCommitDuringMaintenance(b *testing.B) {
	const keyCount, rewrittenCount, valueSize = 840_000, 240_000, 150
	c := startTestCluster(b, 1)
	value := string(testenv.GenerateContent("value", valueSize))
	for start := 0; start < keyCount+rewrittenCount; start += kv.MaxTransactionSize {
		var writes []clientv3.Op
		for index := range kv.MaxTransactionSize {
			writes = append(writes, clientv3.OpPut(fmt.Sprintf("%060d", (start+index)%keyCount), value))
		}
		c.execute(0, clientv3.OpTxn(nil, writes, nil))
	}

	instance := c.members[0].instance.Load()
	for _, task := range []struct {
		name string
		run  func() error
	}{
		{"none", func() error { time.Sleep(3 * time.Second); return nil }},
		{"scrub", func() error { return instance.scrubFiles(b.Context()) }},
		{"compaction", func() error {
			_, err := instance.Compact(b.Context(), &etcdserverpb.CompactionRequest{Revision: instance.checksums.GetRevision(), Physical: true})
			return err
		}},
		{"defragmentation", func() error { return instance.defragmentDatabase(-1) }},
	} {
		b.Run(task.name, func(b *testing.B) {
			var durations []time.Duration
			for b.Loop() {
				result := make(chan error, 1)
				go func() { result <- task.run() }()
				for len(result) == 0 {
					startTime := time.Now()
					c.execute(0, clientv3.OpPut("key", "value"))
					durations = append(durations, time.Since(startTime))
					time.Sleep(10 * time.Millisecond)
				}
				require.NoError(b, <-result)
			}
			slices.Sort(durations)
			b.ReportMetric(durations[len(durations)*9/10].Seconds(), "p90-commit-s")
			b.ReportMetric(slices.Max(durations).Seconds(), "max-commit-s")
			b.ReportMetric(float64(instance.Backend().Size())/1e6, "file-MB")
		})
	}
}
