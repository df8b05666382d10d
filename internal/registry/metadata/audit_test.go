package metadata_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

func TestAuditHasCommittedChangesWithinALimitForEachScope(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	table := kv.NewTable[int](store.KV, "retention")
	for index, scope := range []protocol.Scope{protocol.ScopeAdmin, protocol.ScopePush, protocol.ScopePush, protocol.ScopePush} {
		ctx := createCaller(t, store, protocol.GenerateToken(), protocol.CreateTokenRequest{Scope: scope})
		_, err := table.CompareAndPut(ctx, fmt.Sprint(index), 0, index)
		require.NoError(t, err)
		_, err = table.CompareAndPut(ctx, fmt.Sprint(index), 0, -1)
		require.ErrorIs(t, err, kv.ErrConflict)
	}

	require.NoError(t, store.Audit.PruneAuditEntries(t.Context(), 2))
	entries, err := store.Audit.ListAuditEntries(t.Context(), protocol.Empty{})
	require.NoError(t, err)
	var actual []string
	for _, entry := range entries {
		actual = append(actual, entry.Changes[0].Detail)
	}
	require.Equal(t, []string{"set to 0", "set to 2", "set to 3"}, actual)
}

func TestAuditNamesEveryChangeOfLargeTransactions(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commitVersion(t, store, "one", "stable")
	ctx := createCaller(t, store, "token", protocol.CreateTokenRequest{Scope: protocol.ScopeAdmin})
	var deletions kv.Transaction
	pin := protocol.RolloutChange{RequestID: "pin", Action: protocol.RolloutPin, Tag: stableTag}
	for index := range kv.MaxTransactionSize {
		deletions.Then, pin.Sites = append(deletions.Then, store.Versions.Table().Delete(fmt.Sprint(index))), append(pin.Sites, fmt.Sprint("warehouse-", index))
	}
	_, err := store.KV.Commit(ctx, deletions)
	require.NoError(t, err)
	record, err := store.Tags.ChangeRollout(ctx, pin, func(event *protocol.TagEvent, _ *rollout.State, _ object.Digest) error {
		event.Rollout.Pins = map[string]object.Digest{pin.Sites[0]: event.Version}
		return nil
	})
	require.NoError(t, err)

	entries, err := store.Audit.ListAuditEntries(t.Context(), protocol.Empty{})
	require.NoError(t, err)
	require.Len(t, entries[0].Changes, kv.MaxTransactionSize)
	require.Contains(t, entries[1].Changes[0].Detail, fmt.Sprintf("sequence 2 names %s; %.12s is pinned", record.Version, record.Version.Hex()))
}
