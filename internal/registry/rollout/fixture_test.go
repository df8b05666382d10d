package rollout

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

var stableTag = protocol.Reference{Repository: "app", Tag: "stable"}

// makeVersion returns zero for the number zero.
func makeVersion(number int) (version object.Digest) {
	binary.BigEndian.PutUint32(version[:], uint32(number))
	return version
}

func makeSiteNames(count int) (names []string) {
	for index := range count {
		names = append(names, fmt.Sprintf("customer-%05d-warehouse", index))
	}
	return names
}

// encodeVersion stands for the encoded form of a result of makeVersion.
func encodeVersion(record protocol.TagRecord) ([]byte, error) { return record.Version[:], nil }

// testTag writes a tag as the registry does, but in memory.
type testTag struct {
	testing.TB
	fleet   Fleet
	state   *State
	event   protocol.TagEvent
	history []protocol.TagEvent
	// log has the encoded changes.
	log [][]byte
}

// newTestTag returns an absent tag. Each of sites has no robot.
func newTestTag(t testing.TB, sites ...string) *testTag {
	fleet := Fleet{Sites: sites, ListRobots: func(string) []Robot { return nil }}
	fleet.GetSiteLabels, fleet.FindRelease3Robot = func(string) protocol.Labels { return nil }, func(string) string { return "" }
	tag := &testTag{TB: t, fleet: fleet, state: NewState(&Directory{})}
	tag.event.Repository, tag.event.Tag, tag.event.IsDeletion = stableTag.Repository, stableTag.Tag, true
	return tag
}

func (g *testTag) applyTarget(target Target) {
	target.Sequence, target.IsRecreation = g.event.GetLastSequence()+1, g.event.IsDeletion
	change, state := g.state.BuildChange(g.state.GetDirectory(), target)
	g.state, g.log = state, append(g.log, protocol.Marshal(change))

	isExplicitMove := target.Action == ActionSet || (target.Action != protocol.RolloutRollBack && target.Version != g.event.Version)
	g.event = protocol.TagEvent{TagRecord: g.event.TagRecord, Rollout: target.Rollout, SiteRecords: state, IsExplicitMove: isExplicitMove}
	g.event.Sequence, g.event.Version, g.event.RetrySequence = target.Sequence, target.Version, state.GetSiteSequences("").Retry
	g.history = append(g.history, g.event)
}

func (g *testTag) pushVersion(number int) {
	g.applyTarget(Target{Action: ActionSet, Version: makeVersion(number), Rollout: protocol.Rollout{Pins: g.event.Rollout.Pins}})
}

func (g *testTag) deleteTag() {
	g.event.IsDeletion = true
	g.history = append(g.history, g.event)
}

// tryCommand takes the number of the source, or zero.
func (g *testTag) tryCommand(action protocol.RolloutAction, source, percent int, sites ...string) error {
	return g.tryChange(protocol.RolloutChange{Action: action, Sites: sites, Percent: percent}, source)
}

func (g *testTag) tryChange(change protocol.RolloutChange, source int) error {
	change.Tag = stableTag
	command, event, action, sites := Command{RolloutChange: change, Fleet: g.fleet}, g.event, change.Action, change.Sites
	if err := command.ModifyEvent(&event, g.state, makeVersion(source)); err != nil {
		return err
	}
	target := Target{Action: action, Version: event.Version, Rollout: event.Rollout}
	if action == protocol.RolloutPin && source != 0 {
		target.ReleasedPins = sites
	}
	g.applyTarget(target)
	return nil
}

func (g *testTag) runCommand(action protocol.RolloutAction, source, percent int, sites ...string) {
	g.Helper()
	require.NoError(g, g.tryCommand(action, source, percent, sites...))
}

func (g *testTag) rollBack() { g.runCommand(protocol.RolloutRollBack, 0, 0) }

func (g *testTag) isWithdrawn(site string, number int) bool {
	return g.state.IsWithdrawn(site, makeVersion(number))
}

// replayChanges returns the state that another node computes from the encoded changes.
func replayChanges(t testing.TB, directory *Directory, log [][]byte) *State {
	state := NewState(directory)
	for _, encoded := range log {
		var change Change
		require.NoError(t, protocol.UnmarshalKnownFields(encoded, &change))
		state.ApplyChange(change)
	}
	return state
}

// importHistory converts the tag as if release 3 had written it, with table.
func (g *testTag) importHistory(table *Release3Table) *State {
	importer := NewImporter(&Directory{})
	for _, event := range g.history {
		importer.AddEvent(event, "")
	}
	decoded := &Release3Table{}
	require.NoError(g, protocol.UnmarshalKnownFields(protocol.Marshal(table), decoded))
	changes, state := importer.BuildState(g.event, decoded)
	var log [][]byte
	for _, change := range changes {
		log = append(log, protocol.Marshal(change))
	}
	return replayChanges(g, state.GetDirectory(), log)
}
