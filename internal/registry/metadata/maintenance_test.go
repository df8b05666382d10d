package metadata_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestWritesContinueWhenHistoryReachesQuota(t *testing.T) {
	t.Parallel()
	const quotaBytes, valueSize = 16 << 20, 512 << 10
	store := metadatatest.OpenStore(t, metadatatest.StartBackendWithQuota(t, quotaBytes), "node")
	write := metadata.NewTable[[]byte](store, "values").Put("key", make([]byte, valueSize))
	for range 3 * quotaBytes / valueSize / 2 {
		_, err := store.Commit(t.Context(), metadata.Transaction{Then: []metadata.Operation{write}})
		require.NoError(t, err)
	}
}

func TestPrunedRequestIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	store := metadatatest.NewStore(t)
	commit := func(unixTime int) (uint64, error) {
		record, err := store.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: fmt.Sprintf("t%d-id", unixTime), Repository: "app", Tag: "stable"})
		return record.Sequence, err
	}
	requireSequence := func(expected uint64, unixTime int) {
		actual, err := commit(unixTime)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	const unsetClock, oldTime, newTime = 100, 1_500_000_000, 1_600_000_000
	requireSequence(1, unsetClock)
	requireSequence(2, oldTime)
	requireSequence(3, newTime)
	require.NoError(t, store.PruneRequests(t.Context(), time.Unix(oldTime, 0), 0))
	requireSequence(2, oldTime)

	require.NoError(t, store.PruneRequests(t.Context(), time.Now().AddDate(100, 0, 0), 1))
	_, err := commit(oldTime)
	require.ErrorContains(t, err, "too long ago")
	requireSequence(1, unsetClock)
	requireSequence(3, newTime)
	requireSequence(4, newTime+1)
}

func TestDelayedRestoreStepHasNoEffect(t *testing.T) {
	t.Parallel()
	source, target := metadatatest.NewStore(t), metadatatest.NewStore(t)
	record, err := source.CommitVersion(t.Context(), metadata.VersionCommit{RequestID: "push", Repository: "app", Tag: "stable"})
	require.NoError(t, err)
	records, err := source.ExportRecords(t.Context())
	require.NoError(t, err)
	require.NoError(t, target.ApplyRestoreStep(t.Context(), protocol.RestoreStep{RestoreID: "interrupted", Records: records}))

	steps := []protocol.RestoreStep{{RestoreID: "id", Records: records}, {RestoreID: "id", Index: 1, CounterFloor: 1000, IsLast: true}}
	require.NoError(t, target.ApplyRestoreStep(t.Context(), steps[0]))
	require.ErrorContains(t, target.ApplyRestoreStep(t.Context(), protocol.RestoreStep{RestoreID: "interrupted", Index: 1}), "another restore")
	require.NoError(t, target.ApplyRestoreStep(t.Context(), steps[1]))
	require.NoError(t, target.ApplyRestoreStep(t.Context(), steps[0]))
	actual, err := target.GetTag(t.Context(), record.Reference())
	require.NoError(t, err)
	require.EqualValues(t, 1001, actual.Sequence)
}
