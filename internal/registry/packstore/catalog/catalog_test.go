package catalog

import (
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func createLivePack(t *testing.T) (catalog *Catalog, uploading, live Record) {
	catalog, err := Open(t.Context(), metadatatest.NewStore(t))
	require.NoError(t, err)
	uploading, err = catalog.Create(t.Context(), Pack{ID: uuid.New()}, []string{"node1"})
	require.NoError(t, err)
	live, err = catalog.Publish(t.Context(), uploading)
	require.NoError(t, err)
	return catalog, uploading, live
}

func requireState(t *testing.T, catalog *Catalog, record Record, expected State) {
	t.Helper()
	require.NoError(t, catalog.Sync(t.Context()))
	require.Equal(t, expected, catalog.Get(record.Key).Value.State)
}

func TestLivePackCannotBeRemoved(t *testing.T) {
	t.Parallel()
	catalog, _, live := createLivePack(t)
	require.NoError(t, catalog.AbortUploads(t.Context(), []uuid.UUID{live.Value.ID}))
	require.NoError(t, catalog.RemoveCondemned(t.Context(), []uuid.UUID{live.Value.ID}))
	requireState(t, catalog, live, Live)
}

func TestCondemningTwiceIncrementsGenerationTwice(t *testing.T) {
	t.Parallel()
	catalog, _, live := createLivePack(t)
	for range 2 {
		require.NoError(t, catalog.Condemn(t.Context(), []uuid.UUID{live.Value.ID}))
	}
	generation, err := catalog.store.Versions.GetGeneration(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, generation.Number)
}

func TestStaleWriterCannotReviveCondemnedPack(t *testing.T) {
	t.Parallel()
	catalog, uploading, live := createLivePack(t)
	require.NoError(t, catalog.Condemn(t.Context(), []uuid.UUID{live.Value.ID}))

	_, err := catalog.Publish(t.Context(), uploading)
	require.ErrorIs(t, err, ErrRetired)
	require.ErrorIs(t, catalog.TrimReplicas(t.Context(), live, nil), kv.ErrConflict)
	_, _, err = catalog.AddReplica(t.Context(), live, "node2")
	require.NoError(t, err)
	requireState(t, catalog, live, Condemned)

	require.NoError(t, catalog.RemoveCondemned(t.Context(), []uuid.UUID{live.Value.ID}))
	_, _, err = catalog.AddReplica(t.Context(), live, "node3")
	require.ErrorIs(t, err, ErrRetired)
}

func TestConcurrentCopiesLeaveOneCompleteReplica(t *testing.T) {
	t.Parallel()
	catalog, _, live := createLivePack(t)
	firstRecord, first, err := catalog.AddReplica(t.Context(), live, "node2")
	require.NoError(t, err)
	secondRecord, second, err := catalog.AddReplica(t.Context(), live, "node2")
	require.NoError(t, err)
	require.Len(t, secondRecord.Value.Replicas, 3)

	_, err = catalog.CompleteReplica(t.Context(), firstRecord, first)
	require.NoError(t, err)
	_, err = catalog.CompleteReplica(t.Context(), secondRecord, second)
	require.ErrorIs(t, err, ErrRetired)
	require.NoError(t, catalog.Sync(t.Context()))
	require.Equal(t, []Replica{live.Value.Replicas[0], first}, catalog.GetPack(live.Value.ID).Value.Replicas)
}
