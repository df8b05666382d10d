package cluster

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
)

// fillDatabase writes records of 400 bytes, in no order of their keys, until member a uses size bytes.
func (c *testCluster) fillDatabase(size int64) {
	const writerCount, batchSize = 8, 100
	c.execute(0, clientv3.OpPut("/wisp/v1/cluster/tables/pack-history/id", "history")) // As on a node, the lineage is then saved.
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			for batch := 0; c.members[0].instance.Load().Backend().SizeInUse() < size; batch++ {
				var puts []clientv3.Op
				for index := range batchSize {
					value := make([]byte, 400)
					_, _ = rand.Read(value) // It never fails.
					puts = append(puts, clientv3.OpPut(fmt.Sprintf("records/%016x", xxhash.Sum64(fmt.Appendln(nil, writer, batch, index))), string(value)))
				}
				c.execute(0, clientv3.OpTxn(nil, puts, nil))
			}
			return nil
		})
	}
	require.NoError(c.t, writers.Wait())
	c.waitForStoredChecksums()
}

// measureStall returns the longest time without an acknowledged write on member a, until cause returns.
func (c *testCluster) measureStall(cause func()) (stall time.Duration) {
	member, isDone := c.members[0], make(chan struct{})
	var writer sync.WaitGroup
	writer.Go(func() {
		for successTime, isLast := time.Now(), false; ; time.Sleep(stepInterval) {
			isLast = isClosed(isDone)
			ctx, cancel := context.WithTimeout(c.t.Context(), electionTimeout)
			_, err := member.Client().Do(ctx, clientv3.OpPut("probe", "value"))
			if cancel(); err == nil {
				stall, successTime = max(stall, time.Since(successTime)), time.Now()
			}
			if err == nil && isLast {
				return
			}
		}
	})
	cause()
	close(isDone)
	writer.Wait()
	return stall
}

// BenchmarkPairStall reports how long writes wait while two of three nodes form a pair, and while one of those restarts.
// It also reports how long the third node then takes to join. Run it with -benchtime 1x.
func BenchmarkPairStall(b *testing.B) {
	for _, size := range []int64{100 << 20, 300 << 20} {
		b.Run(fmt.Sprintf("%d-MiB", size>>20), func(b *testing.B) {
			for b.Loop() {
				c := startTestCluster(b, 3, func(config *Config) { config.exclusionDelay = defaultExclusionDelay })
				c.fillDatabase(size)
				c.stopMembers(2)
				b.ReportMetric(c.measureStall(c.waitForPair).Seconds(), "formation-s")
				b.ReportMetric(c.measureStall(func() { c.stopMembers(1); require.NoError(b, c.startMembers(testTimeout, 1)) }).Seconds(), "restart-s")

				startTime := time.Now()
				c.startStopped()
				b.ReportMetric(time.Since(startTime).Seconds(), "join-s")
				c.stopAll()
			}
		})
	}
}
