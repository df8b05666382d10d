package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/packstore/pack"
)

func createLivePack(t *testing.T) (catalog *Catalog, uploading, live Record) {
	catalog, err := Open(t.Context(), metadatatest.NewStore(t))
	require.NoError(t, err)
	uploading, err = catalog.Create(t.Context(), pack.Summary{}, []string{"node1"})
	require.NoError(t, err)
	live, err = catalog.Publish(t.Context(), uploading)
	require.NoError(t, err)
	return catalog, uploading, live
}

func TestLivePackCannotBeRemoved(t *testing.T) {
	t.Parallel()
	catalog, uploading, live := createLivePack(t)
	require.ErrorIs(t, catalog.Remove(t.Context(), uploading), metadata.ErrConflict)
	require.ErrorContains(t, catalog.Remove(t.Context(), live), "the pack is live")
}

func TestStaleWriterCannotReviveCondemnedPack(t *testing.T) {
	t.Parallel()
	catalog, uploading, live := createLivePack(t)
	_, err := catalog.Condemn(t.Context(), metadata.Generation{Revision: 1}, []Record{live})
	require.ErrorIs(t, err, metadata.ErrConflict)
	revision, err := catalog.Condemn(t.Context(), metadata.Generation{}, []Record{live})
	require.NoError(t, err)
	generation, err := catalog.store.GetGeneration(t.Context())
	require.NoError(t, err)
	require.Equal(t, metadata.Generation{Number: 1, Revision: revision}, generation)

	_, err = catalog.Publish(t.Context(), uploading)
	require.ErrorIs(t, err, ErrRetired)
	_, _, err = catalog.AddReplica(t.Context(), live, "node2")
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
