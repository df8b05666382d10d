package packstore

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
)

func startClusterWithPacks(t *testing.T, packCount int) (nodes []*testNode, digests []object.Digest) {
	nodes = startCluster(t, 3)
	for _, content := range generateIncompressible(packCount, 100) {
		digests = append(digests, nodes[0].commitObjects(t, content)...)
	}
	completeReplication(t, nodes)
	return nodes, digests
}

func isContentCheck(request *http.Request) bool {
	return strings.HasSuffix(request.URL.Path, "check-content")
}

func TestNodeReadsNoSecondaryReplicaOfAPackWithAQuorum(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPacks(t, 30)
	records := nodes[0].listPacks(t)
	check := nodes[0].newQuorumCheck(records, verifiedContent{}, writeQuorum)
	filesByNode := groupFilesByNode(records)
	for name, files := range filesByNode {
		for _, file := range files {
			if check.isPrimary[file.ReplicaID] {
				check.addResult(name, file, true)
			}
		}
	}
	require.Zero(t, check.pendingCount)

	for name, files := range filesByNode {
		node, err := nodes[0].cluster.getNode(name)
		require.NoError(t, err)
		require.NoError(t, check.checkNode(t.Context(), name, node, files))
	}
	require.Len(t, check.isRead, writeQuorum*len(records))
}

func TestConfirmationDoesNotWaitForTheReadsOfAStalledNode(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPacks(t, 30)
	nodes[2].interceptRequests(func(request *http.Request) {
		if isContentCheck(request) {
			<-t.Context().Done()
		}
	})
	nodes[0].requireMissing(t, digests)
}

func TestReadsOfANodeThatFailsDoNotCount(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPacks(t, 30)
	records := nodes[0].listPacks(t)
	// The last pack never has a quorum, so the check outlasts the failure.
	lastContent := []byte(strings.Repeat("last", 3))
	nodes[0].commitObjects(t, lastContent)
	completeReplication(t, nodes)
	corruptContent(t, nodes[:2], lastContent)
	var checkCount atomic.Int32
	nodes[2].interceptRequests(func(request *http.Request) {
		if isContentCheck(request) && checkCount.Add(1) > 8 {
			panic(http.ErrAbortHandler)
		}
	})

	verified, err := nodes[0].checkQuorums(t.Context(), nodes[0].listPacks(t), verifiedContent{}, writeQuorum)
	require.NoError(t, err)
	require.Equal(t, []string{nodes[2].cluster.localName}, verified.unreachableNodes)
	for _, record := range records {
		require.ElementsMatch(t, []string{nodes[0].cluster.localName, nodes[1].cluster.localName}, verified.holders[record.Value.ID])
	}
}
