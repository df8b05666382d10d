package metadata

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/testenv"
)

func TestLongRollbackFitsInARecordWithManySiteGroups(t *testing.T) {
	t.Parallel()
	for siteCount, expectsWholeList := range map[int]bool{300: true, 900: false} {
		var state tagState
		state.Resolution.Record.Payload = []byte("live")
		for version := range byte(99) {
			state.EarlierVersions = append(state.EarlierVersions, versionPrefix{1 + version})
		}
		state.Event.Sequence, state.Event.Version, state.Event.SiteSequences = 5000, object.Digest{100}, &protocol.SiteSequenceTable{}
		state.Event.Rollout.Pins = map[string]object.Digest{}
		for index := range siteCount {
			site, table := fmt.Sprint(index), state.Event.SiteSequences
			state.Event.Rollout.Pins[site] = object.Digest{200}
			table.Groups = append(table.Groups, protocol.SiteSequenceGroup{Sequences: protocol.SiteSequences{Change: uint64(index)}, Sites: []string{site}})
		}
		next := state.Event
		next.Sequence, next.Version = 5002, object.Digest{1}

		table := state.deriveSiteSequenceTable(tagChange{event: next, action: actionSetTag})
		require.Less(t, len(protocol.Marshal(table)), 600<<10)
		require.True(t, table.Default.Withdrawn.HasVersion(object.Digest{2}))
		pinned := table.Groups[0].Sequences
		require.True(t, pinned.Withdrawn.HasVersion(object.Digest{93}))
		require.Equal(t, expectsWholeList, pinned.Withdrawn.HasVersion(object.Digest{2}))
		require.Equal(t, expectsWholeList, pinned.UnlistedWithdrawal == 0)
	}
}

// applyChange returns the state after t in which the tag names version, with rollout.
func (t tagState) applyChange(action protocol.RolloutAction, version byte, rollout protocol.Rollout) tagState {
	event := protocol.TagEvent{Rollout: rollout}
	event.Sequence, event.Version = t.Event.GetLastSequence()+1, object.Digest{version}
	next := tagState{Event: t.deriveSequences(tagChange{event: event, action: action}), EarlierVersions: t.listNamedVersions()}
	next.Resolution.Record.Payload = []byte("live")
	return next
}

func buildLabPin(version byte) protocol.Rollout {
	return protocol.Rollout{Pins: map[string]object.Digest{"lab": {version}}}
}

const newestBuild = maxEarlierVersions + 10

// buildStateWithOldPin returns a tag that has named the versions 1 to newestBuild while the site lab was pinned at 1.
func buildStateWithOldPin() (state tagState) {
	for version := range byte(newestBuild) {
		state = state.applyChange(actionSetTag, 1+version, buildLabPin(1))
	}
	return state
}

func TestPinOfANewerVersionDoesNotWithdrawAPinFromBeforeTheEarlierVersions(t *testing.T) {
	t.Parallel()
	state := buildStateWithOldPin().applyChange(protocol.RolloutPin, newestBuild, buildLabPin(newestBuild-1))
	require.Empty(t, state.Event.GetSiteRecord("lab").Withdrawn)
}

func TestOldPinPrecedesLaterVersionsAfterItsEnd(t *testing.T) {
	t.Parallel()
	unpinned := buildStateWithOldPin().applyChange(protocol.RolloutUnpin, newestBuild, protocol.Rollout{})
	require.Len(t, unpinned.EarlierVersions, maxEarlierVersions+1)
	for _, state := range []tagState{
		unpinned.applyChange(protocol.RolloutRollBack, newestBuild-1, protocol.Rollout{}),
		unpinned.applyChange(actionSetTag, newestBuild+1, protocol.Rollout{}).applyChange(protocol.RolloutPin, newestBuild+1, buildLabPin(1)),
	} {
		withdrawn := state.Event.GetSiteRecord("lab").Withdrawn
		require.True(t, withdrawn.HasVersion(object.Digest{newestBuild}))
		require.False(t, withdrawn.HasVersion(object.Digest{1}))
	}
}

func TestOldHotfixPrecedesLaterVersions(t *testing.T) {
	t.Parallel()
	const hotfix = 200
	state := tagState{}.applyChange(actionSetTag, 1, protocol.Rollout{}).applyChange(protocol.RolloutPin, 1, buildLabPin(hotfix))
	for version := range byte(newestBuild) {
		state = state.applyChange(actionSetTag, 1+version, buildLabPin(hotfix))
	}
	state = state.applyChange(protocol.RolloutUnpin, newestBuild, protocol.Rollout{})
	require.Empty(t, state.Event.GetSiteRecord("lab").Withdrawn)
	state = state.applyChange(protocol.RolloutPin, newestBuild, buildLabPin(hotfix))
	require.True(t, state.Event.GetSiteRecord("lab").Withdrawn.HasVersion(object.Digest{newestBuild}))
}

func TestKnownIssueReturnOverMoreThan100MovesWithdrawsNothing(t *testing.T) {
	t.Parallel()
	record := buildStateWithOldPin().applyChange(actionSetTag, 2, buildLabPin(1)).Event.GetSiteRecord("")
	testenv.ExpectFailure(t, record.Withdrawn.HasVersion(object.Digest{newestBuild}), "the newest build is not withdrawn")
}

func TestKnownIssueTagChangeByRelease2DropsTheWithdrawals(t *testing.T) {
	t.Parallel()
	state := buildStateWithOldPin().applyChange(protocol.RolloutRollBack, newestBuild-1, buildLabPin(1))
	state.StoredSiteSequences = storedSiteSequences{state.Event.Sequence, state.Event.SiteSequences}
	state.Event.Sequence, state.Event.Version, state.Event.SiteSequences = state.Event.GetLastSequence()+1, object.Digest{newestBuild + 1}, nil
	state.Expand()
	testenv.ExpectFailure(t, state.Event.GetSiteRecord("").Withdrawn.HasVersion(object.Digest{newestBuild}), "the rolled-back build is not listed")
}

func TestRolledBackRolloutsOfManySitesFitInARecord(t *testing.T) {
	t.Parallel()
	state, random := tagState{}.applyChange(actionSetTag, 1, protocol.Rollout{}), rand.New(rand.NewPCG(1, 1))
	for candidate := range byte(18) {
		rollout := protocol.Rollout{Candidate: object.Digest{2 + candidate}}
		for index := range 12_500 {
			if random.IntN(2) == 0 {
				rollout.Sites = append(rollout.Sites, fmt.Sprintf("customer-%05d-warehouse", index))
			}
		}
		state = state.applyChange(protocol.RolloutStart, 1, rollout)
		// The transaction has the event twice, and etcd accepts 1,536 KiB.
		require.Less(t, len(protocol.Marshal(state.Event.SiteSequences))+2*len(protocol.Marshal(state.Event)), 1300<<10)
		state = state.applyChange(protocol.RolloutRollBack, 1, protocol.Rollout{})
		require.True(t, state.Event.GetSiteRecord(rollout.Sites[0]).Withdrawn.HasVersion(rollout.Candidate))
	}
}
