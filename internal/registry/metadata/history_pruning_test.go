package metadata_test

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestPruningDeletesOnlyTheEventsOfDeletedVersions(t *testing.T) {
	t.Parallel()
	backend := metadatatest.StartBackend(t)
	store := metadatatest.OpenStore(t, backend, "node")
	require.NoError(t, store.Format.CompleteUpgrade(t.Context()))
	const versionCount = 120 // They need two pages.
	for index := range versionCount {
		commitVersion(t, store, strconv.Itoa(index), "stable")
	}
	last := strconv.Itoa(versionCount - 1)
	_, err := store.Tags.SetTag(t.Context(), newSetTagRequest("1", nil)) // It withdraws all later versions.
	require.NoError(t, err)
	build := protocol.Reference{Repository: "app", Tag: "build"}
	commitVersion(t, store, last, build.Tag)
	require.NoError(t, store.Tags.DeleteTag(t.Context(), protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: build}))
	for index := 2; index < versionCount; index++ {
		deletion := protocol.DeleteRequest{RequestID: protocol.GenerateRequestID(), Reference: getVersionReference(strconv.Itoa(index))}
		require.NoError(t, store.Versions.DeleteVersion(t.Context(), deletion))
	}

	require.NoError(t, store.Tags.PruneHistories(t.Context()))
	restarted := metadatatest.OpenStore(t, backend, "restarted")
	listSequences := func(tag protocol.Reference) (sequences []uint64) {
		require.NoError(t, restarted.Tags.ScanTagHistory(t.Context(), tag, func(event protocol.TagEvent) error {
			sequences = append(sequences, event.Sequence)
			return nil
		}))
		return sequences
	}
	require.Equal(t, []uint64{1, 2, versionCount + 1}, listSequences(stableTag))
	require.Equal(t, []uint64{1}, listSequences(build), "the deletion remains")

	withdrawn := []object.Digest{getVersionReference(last).Digest}
	result, err := restarted.Tags.FindWithdrawals(t.Context(), protocol.WithdrawalQuery{Tag: stableTag, Versions: withdrawn}, "depot")
	require.NoError(t, err)
	require.Equal(t, withdrawn, result.Withdrawn)
}
