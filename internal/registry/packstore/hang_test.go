package packstore

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func blockReplicaReads(t *testing.T, path string) (resumeDisk func()) {
	// Opening a named pipe blocks until it has a writer.
	require.NoError(t, os.Remove(path))
	require.NoError(t, unix.Mkfifo(path, 0o600))
	return func() {
		if pipe, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
			_, _ = os.Remove(path), pipe.Close()
		}
	}
}

func TestReadsDoNotWaitUntilTheLocalDiskCountsAsHung(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)
	resumeDisk := blockReplicaReads(t, listReplicaFiles(t, nodes[0])[0])
	defer resumeDisk()

	for range 10 {
		nodes[0].requireObjects(t, testContent)
	}
	require.NoError(t, nodes[0].WatchDisk().Err())
}

func TestReadsDoNotWaitUntilARemoteDiskCountsAsHung(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)
	require.NoError(t, nodes[0].catalog.Sync(t.Context()))
	firstRemote := nodes[0].rankReplicas(nodes[0].catalog.List()[0].Value.Replicas)[1]
	hungIndex := slices.IndexFunc(nodes, func(node *testNode) bool { return node.cluster.localName == firstRemote.Node })
	require.NoError(t, os.Remove(listReplicaFiles(t, nodes[0])[0]))
	resumeDisk := blockReplicaReads(t, listReplicaFiles(t, nodes[hungIndex])[0])
	defer resumeDisk()

	for range 10 {
		nodes[0].requireObjects(t, testContent)
	}
	require.NoError(t, nodes[hungIndex].WatchDisk().Err())
	require.Less(t, readHedgeDelay, 5*time.Second, "the first read waits for readHedgeDelay, and must end within the stall limit")
}

func TestHungDiskCountsAsANodeThatIsDown(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)

	resumeDisk := blockReplicaReads(t, listReplicaFiles(t, nodes[0])[0])
	defer resumeDisk()
	deadline := time.AfterFunc(2*time.Minute, resumeDisk)

	nodes[0].requireObjects(t, testContent)
	testenv.WaitUntil(t, func() bool { return nodes[0].CheckReadiness() != nil })
	for _, node := range nodes[:2] {
		_, unchecked, err := node.VerifyReplicas(t.Context())
		require.NoError(t, err)
		require.Len(t, unchecked, 1)
	}
	require.True(t, deadline.Stop(), "a call waited for the hung disk")

	resumeDisk()
	testenv.WaitUntil(t, func() bool { return nodes[0].CheckReadiness() == nil })
}
