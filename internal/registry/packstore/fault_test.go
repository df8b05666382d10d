package packstore

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

var testContent = testenv.GenerateContent(1, 10_000)

// startClusterWithPack returns 3 nodes that each hold and have indexed one pack with testContent.
func startClusterWithPack(t *testing.T) ([]*testNode, []object.Digest) {
	nodes := startCluster(t, 3)
	digests := nodes[0].commitObjects(t, testContent)
	completeReplication(t, nodes)
	for _, node := range nodes {
		node.requireObjects(t, testContent)
	}
	return nodes, digests
}

func tryCommit(t *testing.T, node *testNode) error {
	writer := node.NewWriter()
	defer writer.Close()
	_, err := writer.PutObject(t.Context(), bytes.NewReader(testContent))
	require.NoError(t, err)
	return writer.Commit(t.Context())
}

func TestCommittedObjectSurvivesLossOfWritingNode(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[2].stopStore(t)
	digests := nodes[0].commitObjects(t, testContent)
	summary := nodes[0].getSummary(t)
	require.Equal(t, 1, summary.UnderReplicatedCount)
	require.Equal(t, []string{"node2"}, summary.UnreachableNodes)
	original := nodes[0].listPacks(t)[0].Value

	nodes[0].stopStore(t)
	nodes[2].startStore(t)
	nodes[2].requireObjects(t, testContent)
	require.Empty(t, nodes[2].listFiles(t, "replicas/*"))

	// Only node1 holds the pack now, so Confirm must copy it, under a new name.
	nodes[2].requireMissing(t, digests)
	require.Len(t, nodes[2].listFiles(t, "replicas/*"), 1)
	require.Len(t, nodes[2].listPacks(t)[0].Value.Replicas, 3)
	for _, listed := range original.Replicas {
		require.Empty(t, nodes[2].listFiles(t, "replicas/"+original.GetFile(listed).Name()))
	}
	nodes[1].stopStore(t)
	nodes[2].requireObjects(t, testContent)
}

func TestOneReachableNodeAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[1].stopStore(t)
	nodes[2].stopStore(t)
	_, confirmError := nodes[0].Confirm(t.Context(), digests)
	for _, err := range []error{confirmError, tryCommit(t, nodes[0])} {
		require.ErrorContains(t, err, "stored on 1 of the 2 required nodes")
		require.True(t, protocol.HasCode(err, protocol.CodeUnavailable))
	}
	testenv.WaitUntil(t, func() bool { return len(nodes[0].listPacks(t)) == 1 })
	remaining := nodes[0].listPacks(t)[0].Value
	require.Equal(t, catalog.Live, remaining.State)
	require.Len(t, remaining.Replicas, 3)
}

func TestFailedDisksRefuseCommitAndRecover(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 2)
	nodes[1].deleteFiles(t, "replicas")
	require.ErrorContains(t, tryCommit(t, nodes[0]), "node node1: write replica of pack")
	testenv.WaitUntil(t, func() bool { return len(nodes[0].listPacks(t)) == 0 })
	require.Empty(t, nodes[1].listFiles(t, "temporary/*"))
	nodes[1].stopStore(t)
	nodes[1].startStore(t)
	require.NoError(t, tryCommit(t, nodes[0]))
}

func TestPlacementFallsBackToRemainingNodes(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 5)
	for _, node := range nodes[2:] {
		node.stopStore(t)
	}
	for seed := range 10 {
		nodes[0].commitObjects(t, testenv.GenerateContent(seed, 100))
	}
	require.Len(t, nodes[0].listFiles(t, "replicas/*"), 10)
	require.Len(t, nodes[1].listFiles(t, "replicas/*"), 10)
}

func TestThirdWriteCompletesAfterCommitWithoutRepair(t *testing.T) {
	t.Parallel()
	nodes, _ := startClusterWithPack(t)
	committed := make(chan struct{})
	nodes[2].interceptRequests(func(request *http.Request) {
		select {
		case <-committed:
		case <-request.Context().Done():
			// The server may have buffered the whole body of a canceled write.
			panic(http.ErrAbortHandler)
		}
	})
	nodes[0].commitObjects(t, testenv.GenerateContent(2, targetPackSize+12345))
	close(committed)
	nodes[0].waitForReplication(t)
}

// pingTransport bypasses the ping route in all other tests.
func TestServerAnswersPingUntilStoreStops(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	server := httptest.NewServer(node)
	defer server.Close()
	client := replica.NewClient(t.Context(), server.Client().Transport, server.URL)
	testenv.WaitUntil(t, func() bool { return client.Ping(t.Context()) == nil })
	node.stopStore(t)
	require.Error(t, client.Ping(t.Context()))
}

func TestPausedNodeIsBypassedUntilItAnswers(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[0].deleteFiles(t, "replicas/*")
	nodes[2].pauseServer()
	require.Equal(t, []string{"node2"}, nodes[0].getSummary(t).UnreachableNodes)

	var requestCount atomic.Int64
	blockRequest := *nodes[2].interceptor.Load()
	nodes[2].interceptRequests(func(request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/ping") {
			requestCount.Add(1)
		}
		blockRequest(request)
	})
	for seed := range 10 {
		nodes[0].requireObjects(t, testContent)
		digests = append(digests, nodes[0].commitObjects(t, testenv.GenerateContent(seed, 100))...)
	}
	nodes[0].requireMissing(t, digests)
	require.Zero(t, requestCount.Load())

	nodes[2].resumeServer()
	testenv.WaitUntil(t, func() bool { return len(nodes[0].getSummary(t).UnreachableNodes) == 0 })
}

func TestReadsSkipCorruptReplicas(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[0].corruptFiles(t, "replicas/*")
	nodes[1].corruptFiles(t, "replicas/*")
	nodes[0].requireObjects(t, testContent)
	nodes[2].corruptFiles(t, "replicas/*")
	_, err := nodes[0].OpenObject(t.Context(), digests[0])
	require.ErrorIs(t, err, object.ErrCorrupt)

	nodes[1].commitObjects(t, testContent)
	nodes[0].requireObjects(t, testContent)
}

func TestConfirmDoesNotCopyCorruptReplica(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[0].deleteFiles(t, "replicas/*")
	nodes[1].deleteFiles(t, "replicas/*")
	nodes[2].corruptFiles(t, "replicas/*")
	confirmation, err := nodes[0].Confirm(t.Context(), digests)
	require.NoError(t, err)
	require.Equal(t, digests, confirmation.Missing)
}

func TestConcurrentConfirmsRestoreQuorum(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[0].deleteFiles(t, "replicas/*")
	nodes[1].deleteFiles(t, "replicas/*")
	var group errgroup.Group
	for index := range 6 {
		group.Go(func() error {
			_, err := nodes[index%3].Confirm(t.Context(), digests)
			return err
		})
	}
	require.NoError(t, group.Wait())
	nodes[2].stopStore(t)
	nodes[0].requireObjects(t, testContent)
}

func TestLostPackIsMissing(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	for _, node := range nodes {
		node.deleteFiles(t, "replicas/*")
	}
	nodes[0].requireMissing(t, digests, digests...)
	require.Equal(t, 1, nodes[0].getSummary(t).UnavailableCount)
	_, err := nodes[0].OpenObject(t.Context(), digests[0])
	require.ErrorIs(t, err, object.ErrNotFound)
}

func TestUnreachablePackIsUnavailableInsteadOfAbsent(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	nodes[2].stopStore(t)
	digests := nodes[0].commitObjects(t, testContent)
	nodes[0].stopStore(t)
	nodes[1].stopStore(t)
	nodes[2].startStore(t)
	_, err := nodes[2].OpenObject(t.Context(), digests[0])
	require.True(t, protocol.HasCode(err, protocol.CodeUnavailable), err)
	require.NotErrorIs(t, err, object.ErrNotFound)
	err = nodes[2].CheckReadable(t.Context(), digests)
	require.True(t, protocol.HasCode(err, protocol.CodeUnavailable), err)
	nodes[1].startStore(t)
	nodes[2].requireObjects(t, testContent)
}

func TestIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(*testing.T, *testNode){
		"empty disk":       func(t *testing.T, node *testNode) { node.deleteFiles(t, "*") },
		"deleted index":    func(t *testing.T, node *testNode) { node.deleteFiles(t, "index") },
		"deleted table":    func(t *testing.T, node *testNode) { node.deleteFiles(t, "index/*/*.sst") },
		"corrupt table":    func(t *testing.T, node *testNode) { node.corruptFiles(t, "index/*/*.sst") },
		"corrupt manifest": func(t *testing.T, node *testNode) { node.corruptFiles(t, "index/*/MANIFEST-*") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes, digests := startClusterWithPack(t)
			nodes[0].stopStore(t)
			damage(t, nodes[0])
			nodes[0].startStore(t)
			nodes[0].requireObjects(t, testContent)
			nodes[0].requireMissing(t, digests)
		})
	}
}

func TestFullNodeFailsAWriteOnlyIfTooFewOthersHaveSpace(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	fullRouter := access.NewRouter(nil)
	fullRouter.Handle("/", protocol.ScopePublic, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		protocol.WriteError(writer, protocol.Errorf(protocol.CodeNoSpace, "disk is full"))
	}))

	nodes[1].router.Store(fullRouter)
	nodes[2].stopStore(t)
	require.True(t, protocol.IsRetryable(tryCommit(t, nodes[0])))
	nodes[2].router.Store(fullRouter)
	require.True(t, protocol.HasCode(tryCommit(t, nodes[0]), protocol.CodeNoSpace))
}
