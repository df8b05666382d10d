package metadata_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

// recordConversions appends conversions with the given names, each of which adds its name to the result.
func recordConversions(store *metadata.Store, names ...string) *[]string {
	var calls []string
	for _, name := range names {
		store.Format.AppendConversion(name, func(context.Context) error {
			calls = append(calls, name)
			return nil
		})
	}
	return &calls
}

func TestConversionsRunOnceInOrderAfterAllNodesAreUpgraded(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	calls := recordConversions(store, "first", "second")
	putRecord(t, store, "nodes", "old", metadata.Node{Name: "old", FormatVersion: metadata.Release3FormatVersion})
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	require.Empty(t, *calls)

	putRecord(t, store, "nodes", "old", metadata.Node{Name: "old", FormatVersion: metadata.FormatVersion})
	for range 2 {
		require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
		require.Equal(t, []string{"first", "second"}, *calls)
	}
}

func TestAnotherNodeResumesAtTheFailedConversion(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	failing, other := metadatatest.OpenStore(t, backend, "node1"), metadatatest.OpenStore(t, backend, "node2")
	recordConversions(failing, "first")
	failing.Format.AppendConversion("second", func(context.Context) error { return errors.New("interrupted") })
	require.ErrorContains(t, failing.Format.CompleteUpgrade(t.Context()), "convert second to format version 5: interrupted")

	calls := recordConversions(other, "first", "second", "third")
	require.NoError(t, other.Format.CompleteUpgrade(t.Context()))
	require.Equal(t, []string{"second", "third"}, *calls)
}

func TestConversionsRunAgainAfterARestore(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	calls := recordConversions(store, "first")
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))

	require.NoError(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id"}))
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	require.Equal(t, []string{"first"}, *calls)
	require.NoError(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id", Index: 1, IsLast: true}))
	require.Equal(t, []string{"first", "first"}, *calls)
}

func TestConversionThatOverlapsARestoreRunsAgain(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	callCount := 0
	store.Format.AppendConversion("first", func(context.Context) error {
		if callCount++; callCount == 1 {
			return applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id"})
		}
		return nil
	})
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	require.NoError(t, applyRestoreStep(t, store, protocol.RestoreStep{RestoreID: "id", Index: 1, IsLast: true}))
	require.Equal(t, 2, callCount)
}
