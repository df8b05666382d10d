package gc_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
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

func TestCollectionMergesNothingWhileOneDiskIsFull(t *testing.T) {
	f := startWithSmallDisk(t, 3)
	for seed := range 2 {
		f.pushImage(f.newImage(seed))
	}
	f.waitForReplication()
	f.fillSmallDisk(24 << 20)
	for _, node := range f.Nodes {
		node.Collector.Limits.UnmergedPackCount = 0
	}
	report, err := f.Nodes[0].Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Zero(t, report.MergedPackCount)
	f.waitForReplication()
}

func TestMergedPackNeedsAllItsReplicas(t *testing.T) {
	f := startWithSmallDisk(t, 3)
	content := testenv.GenerateContent(1, fileSize)
	f.pushImage(gctest.NewImage(t, nil, content))
	f.waitForReplication()
	f.fillSmallDisk(24 << 20)
	_, err := f.Nodes[0].Packs.MergeObjects(t.Context(), []object.Digest{object.ComputeDigest(content)})
	require.True(t, protocol.HasCode(err, protocol.CodeNoSpace), err)
}

func TestCollectionWritesOnlyPacksThatItCanRewriteOnAFullDisk(t *testing.T) {
	f := startWithSmallDisk(t, 1)
	var first gctest.Image
	for seed := range 6 {
		image := gctest.NewImage(t, nil, testenv.GenerateContent(seed, 5<<20))
		if f.pushImage(image); seed == 0 {
			first = image
		}
	}
	collector := f.Nodes[0].Collector
	collector.Limits.UnmergedPackCount = 0
	report, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Positive(t, report.MergedPackCount)
	testenv.WaitUntil(t, func() bool { return len(f.listReplicaFiles()) <= 2 })

	f.fillSmallDisk(48 << 20) // Updates have used their quarter of the reserve.
	f.deleteImage(first)
	report, err = collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	require.Greater(t, report.FreedBytes, int64(4<<20))
}

func TestCollectionCondemnsNoPackThatItCannotRewrite(t *testing.T) {
	f := startWithSmallDisk(t, 1)
	shared := testenv.GenerateContent(1, 10<<20)
	deleted := gctest.NewImage(t, nil, shared, testenv.GenerateContent(2, 4<<20))
	f.pushImage(deleted)
	f.pushImage(gctest.NewImage(t, nil, shared))
	f.fillSmallDisk(38 << 20)
	f.deleteImage(deleted)

	_, err := f.Nodes[0].Collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.True(t, protocol.HasCode(err, protocol.CodeNoSpace), err)
	missing, err := f.Nodes[0].Packs.FindMissing(t.Context(), []object.Digest{object.ComputeDigest(shared)})
	require.NoError(t, err)
	require.Empty(t, missing)
}

func TestKnownIssueCollectionCannotRewriteAnExistingLargePackOnAFullDisk(t *testing.T) {
	f := startWithSmallDisk(t, 1)
	resizeDisk := func(option string) {
		require.NoError(t, unix.Mount("", filepath.Dir(f.DataDirectories[0]), "", unix.MS_REMOUNT, option))
	}
	resizeDisk("size=6g")
	first, second := testenv.GenerateContent(1, 10<<20), testenv.GenerateContent(2, 10<<20)
	deleted := gctest.NewImage(t, nil, first, testenv.GenerateContent(3, 10<<20))
	f.pushImage(deleted)
	f.pushImage(gctest.NewImage(t, nil, first, second))
	collector := f.Nodes[0].Collector
	collector.Limits.UnmergedPackCount = 0
	_, err := collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	require.NoError(t, err)
	testenv.WaitUntil(t, func() bool { return len(f.listReplicaFiles()) == 1 })

	resizeDisk("size=320m")
	f.fillSmallDisk(48 << 20)
	f.deleteImage(deleted)
	_, err = collector.CollectGarbage(t.Context(), protocol.CollectionRequest{})
	testenv.ExpectFailure(t, err == nil, err)
}
