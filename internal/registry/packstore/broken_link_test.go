package packstore

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
)

// brokenLinkTransport fails the requests to one node.
type brokenLinkTransport struct {
	http.RoundTripper
	unreachable atomic.Pointer[testNode]
}

func (b *brokenLinkTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if node, _ := nodesByAddress.Load(request.URL.Host); node == any(b.unreachable.Load()) {
		return nil, http.ErrServerClosed
	}
	return b.RoundTripper.RoundTrip(request)
}

func TestBrokenLinkBetweenTwoNodesRepeatsNoRepair(t *testing.T) {
	t.Parallel()
	backend, nodes := metadatatest.StartBackend(t), make([]*testNode, 5)
	for index := range nodes {
		nodes[index] = addNode(t, backend, index)
		nodes[index].config.Transport = &brokenLinkTransport{RoundTripper: nodes[index].config.Transport}
	}
	for _, node := range nodes {
		node.startStore(t)
	}
	nodes[0].commitObjects(t, []byte("content"))
	completeReplication(t, nodes)
	readPack := func() catalog.Pack {
		found, err := nodes[0].surveyReplicas(t.Context())
		require.NoError(t, err)
		require.Len(t, found.records, 1)
		return found.records[0].Value
	}
	ranked := nodes[0].cluster.rankNodes(readPack())
	slices.SortFunc(nodes, func(left, right *testNode) int {
		return slices.Index(ranked, left.config.NodeName) - slices.Index(ranked, right.config.NodeName)
	})

	// The second holder and the first node without a replica have not reached each other for over replacementDelay.
	for node, other := range map[*testNode]*testNode{nodes[1]: nodes[3], nodes[3]: nodes[1]} {
		node.config.Transport.(*brokenLinkTransport).unreachable.Store(other)
		node.cluster.conditions.Store(&nodeConditions{other.config.NodeName: {health: nodeFailed, unreachableSince: time.Now().Add(-2 * replacementDelay)}})
	}
	const settlingRoundCount, roundCount = 2, 5
	changeCount := 0
	for round := range roundCount {
		for _, node := range nodes {
			previous := readPack().Replicas
			node.probeNodes(t.Context())
			_ = node.ScanPacks(t.Context()) // It may report the unreachable node.
			if round >= settlingRoundCount && !slices.Equal(previous, readPack().Replicas) {
				changeCount++
			}
		}
	}
	require.Zero(t, changeCount, "changes of the replicas of an idle pack")
}
