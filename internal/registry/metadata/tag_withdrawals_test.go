package metadata

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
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

func TestPinOfANewerVersionDoesNotWithdrawAPinFromBeforeTheEarlierVersions(t *testing.T) {
	t.Parallel()
	var state tagState
	applyChange := func(action protocol.RolloutAction, version, pinned byte) {
		event := protocol.TagEvent{Rollout: protocol.Rollout{Pins: map[string]object.Digest{"lab": {pinned}}}}
		event.Sequence, event.Version = state.Event.GetLastSequence()+1, object.Digest{version}
		state = tagState{Event: state.deriveSequences(tagChange{event: event, action: action}), EarlierVersions: state.listNamedVersions()}
		state.Resolution.Record.Payload = []byte("live")
	}
	const buildCount = maxEarlierVersions + 10
	for version := range byte(buildCount) {
		applyChange(actionSetTag, 1+version, 1)
	}
	applyChange(protocol.RolloutPin, buildCount, buildCount-1)
	require.Empty(t, state.Event.GetSiteRecord("lab").Withdrawn)
}
