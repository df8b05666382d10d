package metadata_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

func TestReturnedRecordWidensNoWithdrawalThatTheRegistryStillHas(t *testing.T) {
	t.Parallel()
	store := newUpgradedStore(t)
	commitVersion(t, store, "first", "stable")
	second, lost := commitVersion(t, store, "second", "stable").Version, object.ComputeDigest([]byte("lost"))
	runCommand(t, store, protocol.RolloutPin, "first", "lab")
	record := resolveSites(t, store, "lab")[0]
	require.True(t, record.Withdrawn.HasVersion(second))
	require.NoError(t, store.Counters.RaiseCounterFloor(t.Context(), record.Sequence+10))
	commitVersion(t, store, "third", "stable")
	returnRecord := func(record protocol.TagRecord) []object.Digest {
		require.NoError(t, store.Tags.RecoverWithdrawals(t.Context(), record))
		result, err := store.Tags.FindWithdrawals(t.Context(), protocol.WithdrawalQuery{Tag: stableTag, Versions: []object.Digest{second, lost}}, "depot")
		require.NoError(t, err)
		return result.Withdrawn
	}
	require.Empty(t, returnRecord(record))

	record.Sequence += 4
	record.Withdrawn = record.Withdrawn.AppendMissing(protocol.FormatVersionPrefix(lost))
	require.Equal(t, []object.Digest{lost}, returnRecord(record))
}

func TestKnownIssueWithdrawalOfALostPinAppliesToAllSites(t *testing.T) {
	t.Parallel()
	lost, restored := newUpgradedStore(t), newUpgradedStore(t)
	var second object.Digest
	for _, store := range []*metadata.Store{lost, restored} {
		commitVersion(t, store, "first", "stable")
		second = commitVersion(t, store, "second", "stable").Version
	}
	runCommand(t, lost, protocol.RolloutPin, "first", "lab")
	record := resolveSites(t, lost, "lab")[0]
	require.True(t, record.Withdrawn.HasVersion(second))
	require.NoError(t, restored.Counters.RaiseCounterFloor(t.Context(), record.Sequence+10))
	commitVersion(t, restored, "third", "stable")

	require.NoError(t, restored.Tags.RecoverWithdrawals(t.Context(), record))
	result, err := restored.Tags.FindWithdrawals(t.Context(), protocol.WithdrawalQuery{Tag: stableTag, Versions: []object.Digest{second}}, "depot")
	require.NoError(t, err)
	testenv.ExpectFailure(t, len(result.Withdrawn) == 0, "another site loses the version as its fallback")
}
