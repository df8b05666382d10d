package lease_test

// An exhaustive model of the plan that a session pushes for a standing credit, on a node that applies the log at any later time.

import (
	"hash/maphash"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/cluster/recoverymodel"
)

const violationPushed = "a former leader received the plan of a move or a watch that followed the takeover"

type pushStage uint8

const (
	pushUnwatched pushStage = iota
	pushWatchArrived
	// pushWatching follows the first check's linearizable read, and pushWoken the pinning of the tags' revision.
	pushWatching
	pushWoken
	pushSent
)

// pushState has revisions of a log with two writes. That of a write is 0 until it is committed.
type pushState struct {
	stage                                       pushStage
	logRevision, moveRevision, takeoverRevision uint8
	tagMirror, leaseMirror, pinnedRevision      uint8
	hasWatchFollowedTakeover                    bool
}

type pushModel struct {
	skipsFirstRead, skipsLeaseMirror bool
	seed                             maphash.Seed
}

func (m pushModel) ComputeFingerprint(state *pushState) uint64 {
	return maphash.Comparable(m.seed, *state)
}

func (pushModel) FindViolation(state *pushState) string {
	if state.stage == pushSent && state.takeoverRevision != 0 && (state.takeoverRevision < state.moveRevision || state.hasWatchFollowedTakeover) {
		return violationPushed
	}
	return ""
}

func (m pushModel) VisitSuccessors(state *pushState, visit func(recoverymodel.Step, *pushState)) {
	step := func(description string, isEnabled bool, change func(*pushState)) {
		if next := *state; isEnabled {
			change(&next)
			visit(recoverymodel.Step{Format: description}, &next)
		}
	}
	step("the tag moves", state.moveRevision == 0, func(next *pushState) { next.logRevision++; next.moveRevision = next.logRevision })
	step("a takeover commits", state.takeoverRevision == 0, func(next *pushState) { next.logRevision++; next.takeoverRevision = next.logRevision })
	step("the mirror of tags advances", state.tagMirror < state.logRevision, func(next *pushState) { next.tagMirror++ })
	step("the mirror of leases advances", state.leaseMirror < state.logRevision, func(next *pushState) { next.leaseMirror++ })

	step("the watch arrives", state.stage == pushUnwatched, func(next *pushState) {
		next.stage, next.hasWatchFollowedTakeover = pushWatchArrived, state.takeoverRevision != 0
	})
	step("the first check syncs the tags", state.stage == pushWatchArrived && (state.tagMirror == state.logRevision || m.skipsFirstRead), func(next *pushState) { next.stage++ })
	step("a check finds the move", state.stage == pushWatching && state.moveRevision != 0 && state.tagMirror >= state.moveRevision, func(next *pushState) {
		next.stage, next.pinnedRevision = pushWoken, state.tagMirror
	})
	isHeldInMirror := state.takeoverRevision == 0 || state.leaseMirror < state.takeoverRevision
	step("the session pushes the plan", state.stage == pushWoken && isHeldInMirror && (state.leaseMirror >= state.pinnedRevision || m.skipsLeaseMirror), func(next *pushState) { next.stage++ })
}

func TestFencingOfPushedPlans(t *testing.T) {
	for name, test := range map[string]struct {
		model             pushModel
		expectedViolation string
	}{
		"all rules":                          {pushModel{}, ""},
		"a new watch makes no read":          {pushModel{skipsFirstRead: true}, violationPushed},
		"the leases are older than the tags": {pushModel{skipsLeaseMirror: true}, violationPushed},
	} {
		t.Run(name, func(t *testing.T) {
			test.model.seed = maphash.MakeSeed()
			result := recoverymodel.Check(test.model, pushState{}, 12)
			require.Equal(t, test.expectedViolation, result.Violation)
			require.Equal(t, test.expectedViolation == "", result.IsComplete)
		})
	}
}
