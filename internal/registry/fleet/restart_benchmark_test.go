package fleet_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// BenchmarkTargetRestart measures the time until one of three nodes serves again, with 100,000 robots in 50,000 sites.
// Records that no node keeps in memory stand for the history, and bring the database to about 300 MiB.
func BenchmarkTargetRestart(b *testing.B) {
	const paddingRecordCount, writerCount = 315_000, 8
	cluster := servertest.Start(b, 3)
	store := cluster.Nodes[0].Metadata
	var writes []kv.Operation
	for siteIndex := range fleet.TargetSiteCount {
		writes = append(writes, fleet.BuildTargetSite(store, siteIndex)...)
	}
	for index := range paddingRecordCount {
		writes = append(writes, kv.NewTable[[]byte](store.KV, "padding").Put(object.ComputeDigest(fmt.Append(nil, index)).Hex(), make([]byte, 400)))
	}
	var writers errgroup.Group
	writers.SetLimit(writerCount)
	for batch := range slices.Chunk(writes, kv.MaxTransactionSize) {
		writers.Go(func() error {
			_, err := store.KV.Commit(b.Context(), kv.Transaction{Then: batch})
			return err
		})
	}
	require.NoError(b, writers.Wait())

	for b.Loop() {
		b.StopTimer()
		cluster.StopNode(2)
		b.StartTimer()
		cluster.StartStoppedNodes()
	}
	paths, err := filepath.Glob(filepath.Join(cluster.DataDirectories[2], "etcd/*/member/snap/db"))
	require.NoError(b, err)
	database, err := os.Stat(paths[0])
	require.NoError(b, err)
	b.ReportMetric(float64(database.Size()>>20), "database-MiB")
}
