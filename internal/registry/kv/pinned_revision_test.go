package kv_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestPinnedRevisionSyncsOtherMirrorsWithoutARead(t *testing.T) {
	t.Parallel()
	backend := &countingBackend{Backend: metadatatest.StartBackend(t)}
	store, otherNodeTable := openBareStore(t, backend, "reader"), kv.NewTable[int](openBareStore(t, backend.Backend, "writer"), "numbers")
	pinning, err := kv.NewMirror(t.Context(), kv.NewTable[int](store, "empty"))
	require.NoError(t, err)
	table := kv.NewTable[int](store, "numbers")
	numbers, err := kv.NewMirror(t.Context(), table)
	require.NoError(t, err)

	ctx := t.Context()
	for expected := 1; expected <= 10; expected++ { // Each iteration pins the previous context again.
		_, err := otherNodeTable.Update(t.Context(), "key", func(int) int { return expected })
		require.NoError(t, err)
		backend.linearizableCount.Store(0)
		ctx, err = pinning.PinRevision(ctx)
		require.NoError(t, err)
		require.NoError(t, numbers.Sync(ctx))
		require.NoError(t, pinning.Sync(ctx))
		require.Equal(t, expected, numbers.Get("key").Value)
		record, err := table.Get(kv.AtRevision(ctx, kv.GetPinnedRevision(ctx)), "key")
		require.NoError(t, err)
		require.Equal(t, expected, record.Value)
		require.EqualValues(t, 1, backend.linearizableCount.Load())
	}
}
