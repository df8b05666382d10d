package packstore

import (
	"net/http"
	"sync"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/packstore/catalog"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

func TestCondemnedPackIsReadableButMissing(t *testing.T) {
	t.Parallel()
	nodes, digests := startClusterWithPack(t)
	confirmation, err := nodes[0].Confirm(t.Context(), digests)
	require.NoError(t, err)
	nodes[1].condemnPacks(t, nodes[1].listPacks(t)...)

	nodes[0].requireMissing(t, digests, digests...)
	nodes[0].requireObjects(t, testContent)
	store := nodes[0].metadata
	_, err = store.KV.Commit(t.Context(), kv.Transaction{If: []kv.Condition{store.Versions.IfGeneration(confirmation.Generation)}})
	require.ErrorIs(t, err, kv.ErrConflict)

	nodes[2].commitObjects(t, testContent)
	nodes[0].requireMissing(t, digests)
}

func TestLargeObjectIsMissingIfAnyChunkIsCondemned(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1)[0]
	digests := node.commitObjects(t, testenv.GenerateContent(1, 2*targetPackSize))
	node.requireMissing(t, digests)
	locations, err := node.findLocations(digests...)
	require.NoError(t, err)
	for _, record := range node.listPacks(t) {
		if record.Value.ID != locations[0].PackID {
			node.condemnPacks(t, record)
		}
	}
	node.requireMissing(t, digests, digests...)
}

func TestOpenReaderFollowsRepackedObject(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3)
	expected := testenv.GenerateContent(1, 2*pack.ChunkSize)
	digests := nodes[0].commitObjects(t, expected)
	reader, err := nodes[1].OpenObject(t.Context(), digests[0])
	require.NoError(t, err)
	defer reader.Close()

	nodes[0].condemnPacks(t, nodes[0].listPacks(t)...)
	condemned := nodes[0].listPacks(t)[0]
	nodes[0].commitObjects(t, expected)
	require.NoError(t, nodes[0].catalog.RemoveCondemned(t.Context(), []uuid.UUID{condemned.Value.ID}))
	for _, node := range nodes {
		node.deleteFiles(t, "replicas/"+condemned.Key+"*")
	}

	actual := make([]byte, len(expected))
	_, err = reader.ReadAt(actual, 0)
	require.NoError(t, err)
	require.Equal(t, digests[0], object.ComputeDigest(actual))
	nodes[1].requireMissing(t, digests)
	testenv.WaitUntil(t, func() bool {
		locations, err := nodes[1].findLocations(digests...)
		return err == nil && len(locations) == 1
	})
}

func TestOrphanCleanupAbortsUpload(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 2)
	removeUpload := sync.OnceFunc(func() {
		record := nodes[1].listPacks(t)[0]
		assert.Equal(t, catalog.Uploading, record.Value.State)
		assert.NoError(t, nodes[1].catalog.AbortUploads(t.Context(), []uuid.UUID{record.Value.ID}))
	})
	nodes[1].interceptRequests(func(*http.Request) { removeUpload() })
	err := tryCommit(t, nodes[0])
	require.ErrorIs(t, err, catalog.ErrRetired)
	require.True(t, protocol.IsRetryable(err))
	require.Empty(t, nodes[0].listPacks(t))
}
