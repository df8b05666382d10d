package packstore

import (
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/packstore/replica"
)

func TestConfirmedObjectSurvivesLossOfItsOnlyIntactReplica(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	for _, node := range nodes[:2] {
		node.corruptFiles(t, "replicas/*")
	}
	nodes[0].requireMissing(t, digests)
	nodes[2].stopStore(t)
	nodes[0].requireObjects(t, testContent)
}

func TestObjectWithOnlyCorruptReplicasIsNotConfirmed(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	for _, node := range nodes {
		node.corruptFiles(t, "replicas/*")
	}
	confirmation, err := nodes[0].Confirm(t.Context(), digests)
	require.NoError(t, err)
	require.Equal(t, digests, confirmation.Missing)

	nodes[0].commitObjects(t, testContent)
	nodes[0].requireMissing(t, digests)
	completeReplication(t, nodes)
}

func TestRepackDoesNotRelyOnCorruptReplicasOfADuplicate(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	original := nodes[0].listPacks(t)[0]
	nodes[0].commitObjects(t, testContent)
	completeReplication(t, nodes)
	for _, node := range nodes[:2] {
		node.corruptFiles(t, "replicas/*")
	}

	nodes[0].condemnPacks(t, original)
	_, err := nodes[0].RepackObjects(t.Context(), digests)
	require.NoError(t, err)
	nodes[2].stopStore(t)
	nodes[0].requireObjects(t, testContent)
}

func TestFailedContentCheckDoesNotMakeAnObjectMissing(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[0].corruptFiles(t, "replicas/*")
	for _, node := range nodes[1:] {
		var hasFailed atomic.Bool
		node.interceptRequests(func(request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "check-content") && !hasFailed.Swap(true) {
				panic(http.ErrAbortHandler)
			}
		})
	}
	confirmation, err := nodes[0].Confirm(t.Context(), digests)
	require.NoError(t, err)
	require.Empty(t, confirmation.Missing)
}

func TestOnlyARepeatedRequestReusesContentChecks(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	nodes[2].stopStore(t)
	paths := append(listReplicaFiles(t, nodes[0]), listReplicaFiles(t, nodes[1])...)
	// A check sets the modification time.
	earlierTime := time.Now().Add(-time.Minute).Truncate(time.Second)
	for index, requestID := range []string{"first", "first", "second"} {
		for _, path := range paths {
			require.NoError(t, os.Chtimes(path, time.Time{}, earlierTime))
		}
		confirmation, err := nodes[index%2].Confirm(replica.WithRequestID(t.Context(), requestID), digests)
		require.NoError(t, err)
		require.Empty(t, confirmation.Missing)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, index == 1, info.ModTime().Equal(earlierTime), "request %d", index)
		}
	}
}
