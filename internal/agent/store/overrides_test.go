package store

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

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
