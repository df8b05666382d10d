package gc_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
)

// fillSmallDisk leaves freeBytes on the filesystem of startWithSmallDisk.
func (f fixture) fillSmallDisk(freeBytes int64) {
	filler, err := os.Create(filepath.Join(filepath.Dir(f.DataDirectories[len(f.Nodes)-1]), "filler"))
	require.NoError(f.t, err)
	defer filler.Close()
	var usage unix.Statfs_t
	require.NoError(f.t, unix.Statfs(filler.Name(), &usage))
	require.NoError(f.t, unix.Fallocate(int(filler.Fd()), 0, 0, int64(usage.Bavail)*usage.Frsize-freeBytes))
}

func TestKnownIssueMergeWithAFullDiskLosesAReplica(t *testing.T) {
	f := startWithSmallDisk(t, 3)
	for seed := range 2 {
		f.pushImage(f.newImage(seed))
	}
	f.waitForReplication()
	f.fillSmallDisk(24 << 20)
	for _, node := range f.Nodes {
		node.Collector.Limits.UnmergedPackCount = 0
	}
	f.collectGarbage()

	records, err := f.Nodes[0].Packs.ListPacks(t.Context())
	require.NoError(t, err)
	isMerged := false
	for _, record := range records {
		isMerged = isMerged || record.Value.Summary.Size > 2*fileSize
	}
	testenv.ExpectFailure(t, !isMerged, "packs with three replicas were merged into one that the full node refuses")
}

func TestKnownIssueCollectionCannotRewriteALargePackOnAFullDisk(t *testing.T) {
	f := startWithSmallDisk(t, 1)
	first, second := testenv.GenerateContent(1, 10<<20), testenv.GenerateContent(2, 10<<20)
	deleted := gctest.NewImage(t, nil, first, testenv.GenerateContent(3, 10<<20))
	f.pushImage(deleted)
	f.pushImage(gctest.NewImage(t, nil, first, second))
	collector := f.Nodes[0].Collector
	collector.Limits.UnmergedPackCount = 0
	report, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Positive(t, report.MergedPackCount)
	testenv.WaitUntil(t, func() bool { return len(f.listReplicaFiles()) == 1 })

	f.fillSmallDisk(48 << 20) // Updates have used their quarter of the reserve.
	f.deleteImage(deleted)
	_, err = collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	testenv.ExpectFailure(t, err == nil, err)
}
