package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestAuditHasCommittedChangesWithinALimitForEachScope(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table := metadata.NewTable[int](store, "retention")
	for index, scope := range []protocol.Scope{protocol.ScopeAdmin, protocol.ScopePush, protocol.ScopePush, protocol.ScopePush} {
		ctx := createCaller(t, store, protocol.GenerateToken(), protocol.CreateTokenRequest{Scope: scope})
		_, err := table.CompareAndPut(ctx, fmt.Sprint(index), 0, index)
		require.NoError(t, err)
		_, err = table.CompareAndPut(ctx, fmt.Sprint(index), 0, -1)
		require.ErrorIs(t, err, metadata.ErrConflict)
	}

	require.NoError(t, store.PruneAuditEntries(t.Context(), 2))
	entries, err := store.ListAuditEntries(t.Context(), protocol.Empty{})
	require.NoError(t, err)
	var actual []string
	for _, entry := range entries {
		actual = append(actual, entry.Changes[0].Detail)
	}
	require.Equal(t, []string{"set to 0", "set to 2", "set to 3"}, actual)
}
