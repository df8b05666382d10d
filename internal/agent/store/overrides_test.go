package store

import (
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/durable"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// scriptedRobot applies records and results to the state of one checked reference.
type scriptedRobot struct {
	*testing.T
	state    *state
	site     string
	key      protocol.RobotKey
	sequence uint64
}

func newScriptedRobot(t *testing.T) *scriptedRobot {
	r := &scriptedRobot{T: t, state: newState(), site: "lab", key: 1}
	r.state.CheckedReferences = []string{modelReference}
	return r
}

// receiveRecord also installs and activates the version.
func (r *scriptedRobot) receiveRecord(version byte, record protocol.TagRecord) {
	r.sequence++
	record.Sequence, record.Version = r.sequence, object.Digest{version}
	r.state.setTag(modelReference, TagRecord{
		Site: r.site, RobotKey: r.key, Sequence: r.sequence, Version: record.Version, RetrySequence: record.RetrySequence,
		Signed: protocol.Marshal(protocol.Resolution{Record: protocol.Sign(modelSigner, record)}),
	})
	require.NoError(r, r.state.setPointer(Image{Reference: modelReference, Version: record.Version, Manifest: record.Version, Sequence: r.sequence}))
	r.activateSelected()
}

func (r *scriptedRobot) activateSelected() {
	_, err := r.state.activatePending(newInstallationPreconditions(r.state.selectActive(r.state.Pointers[modelReference])))
	require.NoError(r, err)
}

func (r *scriptedRobot) finishSteps(failure error) Pointer {
	p := r.state.Pointers[modelReference]
	r.state.finishStep(&p, nil)
	r.state.finishStep(&p, failure)
	r.state.Pointers[modelReference] = p
	r.activateSelected()
	return r.state.Pointers[modelReference]
}

func TestRobotDoesNotReturnToAVersionOfItsFormerSiteOrKey(t *testing.T) {
	t.Parallel()
	overrides := map[string]protocol.TagRecord{
		"pin":       {Site: "lab"},
		"candidate": {Site: "lab", Soaking: protocol.TagRecord{}.WithWithdrawals(protocol.NewWithdrawalList([]protocol.WithdrawnVersion{{Version: object.Digest{2}}})).Withdrawn},
	}
	changes := map[string]func(*scriptedRobot){
		"site": func(r *scriptedRobot) { r.site = "depot" },
		"key":  func(r *scriptedRobot) { r.key = 2 },
		"site after an upgrade": func(r *scriptedRobot) {
			stored := r.state.Tags[modelReference]
			stored.OverrideVersions, r.site = nil, "depot"
			r.state.Tags[modelReference] = stored
		},
	}
	for overrideName, override := range overrides {
		for changeName, change := range changes {
			t.Run(overrideName+"/"+changeName, func(t *testing.T) {
				r := newScriptedRobot(t)
				r.receiveRecord(1, protocol.TagRecord{})
				r.finishSteps(nil)
				r.receiveRecord(2, override)
				r.finishSteps(nil)

				change(r)
				r.receiveRecord(3, protocol.TagRecord{})
				require.Equal(t, object.Digest{1}, r.finishSteps(errors.New("unhealthy")).Active.Version)
				r.receiveRecord(2, protocol.TagRecord{})
				require.Equal(t, object.Digest{2}, r.finishSteps(nil).Fallback.Version)
			})
		}
	}
}

func TestMovedRobotReturnsToAVersionThatTheTagHasNamed(t *testing.T) {
	t.Parallel()
	r := newScriptedRobot(t)
	r.receiveRecord(1, protocol.TagRecord{})
	r.finishSteps(nil)
	r.receiveRecord(1, protocol.TagRecord{Site: "lab"})
	r.site = "depot"
	r.receiveRecord(2, protocol.TagRecord{})
	require.Equal(t, object.Digest{1}, r.finishSteps(errors.New("unhealthy")).Active.Version)
}

func TestOnlyARetryRestartsTheStepsOfAFailingImage(t *testing.T) {
	t.Parallel()
	r := newScriptedRobot(t)
	r.receiveRecord(1, protocol.TagRecord{RetrySequence: 1})
	failed := r.finishSteps(errors.New("unhealthy"))

	r.receiveRecord(1, protocol.TagRecord{RetrySequence: 1})
	p := r.state.Pointers[modelReference]
	require.Equal(t, []any{failed.Failure, PhaseChecking, uint64(2)}, []any{p.Failure, p.Phase, p.Active.Sequence})
	r.receiveRecord(1, protocol.TagRecord{RetrySequence: 3})
	require.Equal(t, PhaseApplying, r.state.Pointers[modelReference].Phase)
}

func TestHookThatHasNotBegunKeepsNoRestartSlot(t *testing.T) {
	t.Parallel()
	status := ReferenceStatus{Pointer: Pointer{Activation: Activation{Phase: PhaseApplying, WaitReason: "Docker is not running"}}}
	require.False(t, status.IsRestarting())
	status.AttemptCount = 1
	require.True(t, status.IsRestarting())
}

func TestPinOfAnotherRobotLeavesAMovedRobotItsFallback(t *testing.T) {
	t.Parallel()
	r := newScriptedRobot(t)
	r.receiveRecord(1, protocol.TagRecord{Site: "lab", IsTagVersion: true})
	r.finishSteps(nil)
	r.site = "depot"
	r.receiveRecord(2, protocol.TagRecord{})
	require.Equal(t, object.Digest{1}, r.finishSteps(errors.New("unhealthy")).Active.Version)
}

// rewriteAsRelease4 stores the state, drops the fields that release 4 lacks, applies modify to the rest, and reads the result.
func (r *scriptedRobot) rewriteAsRelease4(modify func()) {
	s := &Store{directory: r.TempDir()}
	require.NoError(r, s.readStateCopies().writeState(r.state))
	path := s.getPath(stateFiles[0])
	r.state = &state{}
	content, err := os.ReadFile(path)
	require.NoError(r, err)
	require.NoError(r, json.Unmarshal(content, r.state))

	dropFields := func() {
		record := r.state.Tags[modelReference]
		record.OverrideVersions, record.FormerVersions = nil, nil
		r.state.Tags[modelReference], r.state.IsExtended = record, false
	}
	dropFields()
	modify()
	dropFields()
	r.state.Generation++
	require.NoError(r, durable.WriteJSON(path, r.state, sharedFileMode))
	r.state, err = s.readState()
	require.NoError(r, err)
}

func TestCommandOfRelease4RestoresNoFormerVersion(t *testing.T) {
	t.Parallel()
	writes := map[string]func(*scriptedRobot){
		"before the move": func(r *scriptedRobot) {
			r.receiveRecord(4, protocol.TagRecord{Site: "lab"})
			r.rewriteAsRelease4(func() {})
			r.site = "depot"
			r.receiveRecord(3, protocol.TagRecord{})
		},
		"after the move": func(r *scriptedRobot) {
			r.site = "depot"
			r.state.IsActivationManual = true // It stands for the update lock.
			r.receiveRecord(3, protocol.TagRecord{})
			r.state.IsActivationManual = false
			r.rewriteAsRelease4(r.activateSelected)
		},
	}
	for name, write := range writes {
		t.Run(name, func(t *testing.T) {
			r := newScriptedRobot(t)
			r.receiveRecord(1, protocol.TagRecord{})
			r.finishSteps(nil)
			r.receiveRecord(2, protocol.TagRecord{Site: "lab"})
			r.finishSteps(nil)
			write(r)
			require.Equal(t, object.Digest{1}, r.finishSteps(errors.New("unhealthy")).Active.Version)
		})
	}
}
