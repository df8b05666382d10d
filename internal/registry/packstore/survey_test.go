package packstore

import (
	"context"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
)

func TestSurveyNamesNoReplicaThatIsPresent(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	for _, content := range generateContents(10, 100) {
		nodes[0].commitObjects(t, content)
	}
	completeReplication(t, nodes)
	var checkCount atomic.Int32
	nodes[1].interceptRequests(func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/replicas/check") {
			checkCount.Add(1)
		}
	})

	paths := listReplicaFiles(t, nodes[1])
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Truncate(paths[1], 10))
	require.Equal(t, 2, nodes[0].getSummary(t).UnderReplicatedCount)
	require.NoError(t, nodes[0].ScanPacks(t.Context()))
	require.Zero(t, checkCount.Load())

	require.NoError(t, nodes[1].ScanPacks(t.Context()))
	require.Zero(t, nodes[0].getSummary(t).UnderReplicatedCount)
}

func TestSurveyChecksRecordsThatChangeMeanwhile(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 4)
	nodes[0].commitObjects(t, testContent)
	completeReplication(t, nodes)
	record := nodes[0].listPacks(t)[0]
	var spare, surveyor *testNode
	for _, node := range nodes {
		if isListedOn(record.Value, node.config.NodeName) {
			surveyor = node
		} else {
			spare = node
		}
	}
	require.NoError(t, os.Remove(listReplicaFiles(t, surveyor)[0]))

	hasReported := make(chan struct{})
	spare.interceptRequests(func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/list-absent") {
			context.AfterFunc(request.Context(), func() { close(hasReported) })
		}
	})
	// The spare node's report lacks the replica that is listed next, and never written.
	surveyor.calls.listAbsentReplicas.handle = func(ctx context.Context, revision int64) ([]uuid.UUID, error) {
		<-hasReported
		_, _, err := surveyor.catalog.AddReplica(ctx, record, spare.config.NodeName)
		assert.NoError(t, err)
		return surveyor.listLocalAbsentReplicas(ctx, revision)
	}
	require.Equal(t, 1, surveyor.getSummary(t).UnderReplicatedCount)
}

func TestTrimFailsAfterChangeOfZones(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 4)
	nodes[0].commitObjects(t, testContent)
	completeReplication(t, nodes)
	record := nodes[0].listPacks(t)[0]
	conditions := nodes[0].cluster.requireZones(nodes[0].cluster.getLayout(), record.Value.Replicas)
	setZones(t, nodes, "aabc")
	require.ErrorIs(t, nodes[0].catalog.TrimReplicas(t.Context(), record, record.Value.Replicas, conditions...), kv.ErrConflict)
}
