package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// missWithdrawals returns a robot on which versions 1 and 2 have passed. It was offline while count versions from 2 on were
// withdrawn, and now has the record of the next release.
func missWithdrawals(t *testing.T, count int) *activationModel {
	m := newModelWithHistory(t, 2, 0)
	for index := range count {
		m.appendWithdrawal(object.Digest{byte(2 + index), byte((2 + index) >> 8)})
		m.record.Sequence++
	}
	m.releases = []object.Digest{{1}, {200, 200}}
	m.recordRelease(true)
	m.lastPassed = object.Digest{1} // The model knows only the withdrawals in the record.
	return m
}

func TestRobotThatMissedManyWithdrawalsReturnsToNoneOfThem(t *testing.T) {
	t.Parallel()
	for _, count := range []int{9, 128, 129, 5000} {
		m := missWithdrawals(t, count)
		require.Equal(t, count > protocol.MaxListedWithdrawalCount, len(m.state.Tags[modelReference].UnconfirmedWithdrawals) > 0, count)
		m.answerQuery()
		require.Equal(t, object.Digest{1}, m.failRelease(), count)
	}
}

func TestRobotThatMissedAWithdrawalReturnsToNoImageUntilTheRegistryAnswers(t *testing.T) {
	t.Parallel()
	m := missWithdrawals(t, 129)
	m.activatePending()
	require.Equal(t, object.Digest{2}, m.getPointer().Active.Version, "a doubt has displaced the active image")

	clear(m.hasPassed) // The model expects a return to any image that has passed.
	require.Equal(t, m.record.Version, m.failRelease())
	m.recordRelease(false)
	stored := m.state.Tags[modelReference]
	require.False(t, m.state.confirmWithdrawals(modelReference, stored.UnlistedWithdrawals, protocol.WithdrawalResult{Sequence: stored.Sequence - 1}))
	require.False(t, m.state.confirmWithdrawals(modelReference, stored.UnlistedWithdrawals, protocol.WithdrawalResult{Site: "other", Sequence: stored.Sequence}))
	require.Equal(t, m.record.Version, m.failRelease())

	m.answerQuery()
	m.runSteps(errors.New("exit status 1"))
	m.hasPassed[object.Digest{1}] = true
	m.activatePending()
	require.Equal(t, object.Digest{1}, m.getPointer().Active.Version)
}

func TestRobotThatSawEachWithdrawalNeedsNoAnswer(t *testing.T) {
	t.Parallel()
	m := newModelWithHistory(t, 2, 0)
	for index := range 300 {
		m.appendWithdrawal(object.Digest{3, byte(index), byte(index >> 8)})
		m.recordRelease(false)
		require.Empty(t, m.state.Tags[modelReference].UnlistedWithdrawals)
	}
}

func TestRobotThatLoadsArchivesAndMissedNoWithdrawalNeedsNoAnswer(t *testing.T) {
	t.Parallel()
	m := newModelWithHistory(t, 0, 0)
	m.site = "lab" // No record names it as the recipient.
	for index := range 200 {
		m.appendWithdrawal(object.Digest{9, byte(index)})
	}
	for version := range byte(3) {
		m.releases = append(m.releases, object.Digest{1 + version})
		m.recordRelease(true)
		m.finishDownload()
		require.Empty(t, m.state.Tags[modelReference].UnlistedWithdrawals)
	}
}

func TestWithdrawalIsRememberedAfterARecordThatOmitsIt(t *testing.T) {
	t.Parallel()
	for name, omitWithdrawals := range map[string]func(*protocol.TagRecord){
		"release 3 after a move by release 2": func(record *protocol.TagRecord) { record.UnlistedWithdrawalSequence = record.RollbackSequence },
		"not read for the site":               func(record *protocol.TagRecord) { record.Recipient = "" },
	} {
		m := newModelWithHistory(t, 2, 0)
		m.site, m.record.Recipient, m.record.RollbackSequence = "lab", "lab", m.record.Sequence+1
		m.withdrawVersion()
		m.releases = append(m.releases, object.Digest{3})
		m.recordRelease(true)

		m.record.Sequence, m.record.Version, m.record.Withdrawn = m.record.Sequence+1, object.Digest{4}, ""
		omitWithdrawals(&m.record)
		m.storeRecord()
		m.lastPassed = object.Digest{1} // The model knows only the withdrawals in the record.
		require.Equal(t, object.Digest{1}, m.failRelease(), name)
	}
}
