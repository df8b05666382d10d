package gc_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// startWithSmallDisk returns a cluster whose last node has a filesystem of 320 MiB, and so a reserve of 64 MiB.
func startWithSmallDisk(t *testing.T, nodeCount int) fixture {
	testenv.RequireRoot(t)
	t.Parallel()
	cluster, mountPoint := servertest.New(t, nodeCount), t.TempDir()
	require.NoError(t, unix.Mount("tmpfs", mountPoint, "tmpfs", 0, "size=320m"))
	t.Cleanup(func() {
		defer unix.Unmount(mountPoint, unix.MNT_DETACH) //nolint:errcheck // Removing the directory reports a remaining mount.
		cluster.StopNode(nodeCount - 1)
	})
	cluster.DataDirectories[nodeCount-1] = filepath.Join(mountPoint, "node")
	cluster.StartStoppedNodes()
	return wrapCluster(t, cluster)
}

func TestCollectionRepacksOnFullDisk(t *testing.T) {
	f := startWithSmallDisk(t, 1)
	// Each pack holds a file that later versions share, so no pack can be removed without copying.
	var shared [][]byte
	var images []gctest.Image
	var err error
	for seed := 0; err == nil; seed += 2 {
		shared = append(shared, testenv.GenerateContent(seed, 1<<20))
		image := gctest.NewImage(t, nil, append(shared, testenv.GenerateContent(seed+1, 7<<20))...)
		images, err = append(images, image), f.tryPush(image, image.Reference(testRepository))
	}
	require.ErrorContains(t, err, "disk is full")
	require.True(t, protocol.HasCode(err, protocol.CodeNoSpace), err)
	f.requireIntact(len(images) - 1)

	for _, image := range images[:len(images)-2] {
		f.deleteImage(image)
	}
	require.Positive(t, f.collectGarbage().CopiedBytes)
	f.pushImage(images[len(images)-1])
	f.requireIntact(2)
}

func TestFullNodeCatchesUpOnceSpaceIsFreed(t *testing.T) {
	f := startWithSmallDisk(t, 3)
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(f.DataDirectories[2], &usage))
	fillerPath := filepath.Join(filepath.Dir(f.DataDirectories[2]), "filler")
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, int64(usage.Bavail)*usage.Frsize-32<<20), 0o600))
	f.pushImage(f.newImage(1))
	testenv.WaitUntil(f.t, func() bool {
		summary, err := f.Nodes[0].Packs.SummarizeReplication(t.Context())
		return err == nil && len(summary.FullNodes) == 1 && summary.UnderReplicatedCount > 0
	})
	f.requireIntact(1)
	require.NoError(t, os.Remove(fillerPath))
	f.waitForReplication()
}

func TestCachedPlansMakeRoomForNewUpdates(t *testing.T) {
	f := startWithSmallDisk(t, 1)
	var images []gctest.Image
	for seed := range 3 {
		image := gctest.NewImage(t, nil, testenv.GenerateContent(seed, 4<<20), testenv.GenerateContent(seed+10, 100))
		require.NoError(t, f.tryPush(image, image.Reference(testRepository)))
		images = append(images, image)
	}
	pinned, unpinned := f.createPlan(images[0]), f.createPlan(images[1])
	f.pinPlan(pinned[0])
	var usage unix.Statfs_t
	require.NoError(t, unix.Statfs(f.DataDirectories[0], &usage))
	const updateFloor = 48 << 20
	fillerPath := filepath.Join(filepath.Dir(f.DataDirectories[0]), "filler")
	require.NoError(t, os.WriteFile(fillerPath, make([]byte, int64(usage.Bavail)*usage.Frsize-updateFloor-2<<20), 0o600))

	_, err := f.tryCreatePlan(images[2])
	require.ErrorContains(t, err, "disk is full")
	metadatatest.AdvanceUptime(t, f.Nodes[0].Metadata, 6*time.Minute)
	require.NoError(t, gc.CollectIfDue(f.Nodes[0].Collector, t.Context()))
	// The node's own scheduler may be the one that collects.
	testenv.WaitUntil(t, func() bool { return callRoute(f, protocol.UpdateCollectionSchedule, nil).LastFreedBytes > 3<<20 })

	f.createPlan(images[2])
	require.Empty(t, f.findMissingAfterCollection(pinned))
	require.Contains(t, f.findMissingAfterCollection(unpinned), unpinned[0])
}
