package gc_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/gc/gctest"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/testenv"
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
