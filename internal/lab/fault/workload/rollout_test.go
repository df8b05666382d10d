package workload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// A pause with sequence 25 gives the site either that sequence with the tag's version, or sequence 26 with the candidate.
func TestPausePermitsExactlyOneResultOfALaterPull(t *testing.T) {
	t.Parallel()
	version, candidate := object.ComputeDigest([]byte("version")), object.ComputeDigest([]byte("candidate"))
	newOperation := func(kind history.Kind, second int64, sequence uint64, digest object.Digest) history.Operation {
		return history.Operation{
			Kind: kind, Start: time.Unix(second, 0), End: time.Unix(second+1, 0), Outcome: history.OutcomeOK,
			Reference: "app:stable", Sequence: sequence, Digest: digest.String(),
		}
	}
	type pullResult struct {
		sequence uint64
		digest   object.Digest
	}
	withheld, kept := pullResult{25, version}, pullResult{26, candidate}
	for name, testCase := range map[string]struct {
		eventSequence uint64
		reachedSite   string
		hasCandidate  bool
		expected      pullResult
	}{
		"ready site is listed":          {25, "site1", true, kept},
		"ready site is not listed":      {25, "site2", true, withheld},
		"site is listed, but not ready": {25, "site1", false, withheld},
		"event is not the pause":        {27, "site1", true, withheld},
	} {
		event := protocol.TagEvent{Rollout: protocol.Rollout{IsPaused: true, ReachedSites: []string{testCase.reachedSite}}}
		event.Sequence = testCase.eventSequence
		pause := newOperation(history.KindSetTag, 1, 25, version)
		pause.RolloutAction = string(protocol.RolloutPause)
		pause = applyPauseOutcome(pause, "site1", protocol.RolloutStatus{Tag: event}, testCase.hasCandidate, candidate)

		for _, result := range []pullResult{withheld, kept, {24, candidate}, {25, candidate}, {26, version}} {
			var violations []string
			for _, verdict := range (history.History{pause, newOperation(history.KindPull, 3, result.sequence, result.digest)}).RunCheckers(0) {
				if verdict.Checker == history.LinearizableTags {
					violations = verdict.Violations
				}
			}
			require.Equal(t, result == testCase.expected, len(violations) == 0, "%s: pull of %v: %q", name, result, violations)
		}
	}
}

func TestPauseOfSomeRobotsPermitsExactlyOneDigestOnEach(t *testing.T) {
	t.Parallel()
	version, candidate := object.ComputeDigest([]byte("version")), object.ComputeDigest([]byte("candidate"))
	status := protocol.RolloutStatus{NamedRobots: []protocol.NamedRobot{{ID: "site1/01", Name: "kept"}}}
	status.Tag.Sequence, status.Tag.Rollout.ReachedRobots = 25, []string{"site1/01"}
	pause := history.Operation{
		Kind: history.KindSetTag, Start: time.Unix(1, 0), End: time.Unix(2, 0), Outcome: history.OutcomeOK,
		Reference: "app:stable", Sequence: 25, Digest: version.String(), RolloutAction: string(protocol.RolloutPause),
	}
	pause = applyPauseOutcome(pause, "site1", status, true, candidate)

	for robot, expected := range map[string]object.Digest{"kept": candidate, "other": version} {
		for _, digest := range []object.Digest{version, candidate} {
			pull := history.Operation{
				Kind: history.KindPull, Client: robot, Start: time.Unix(3, 0), End: time.Unix(4, 0), Outcome: history.OutcomeOK,
				Reference: "app:stable", Sequence: 26, Digest: digest.String(),
			}
			for _, verdict := range (history.History{pause, pull}).RunCheckers(0) {
				if verdict.Checker == history.LinearizableTags || verdict.Checker == history.MonotonicRobots {
					require.Equal(t, digest == expected, len(verdict.Violations) == 0, "%s: %s on %s", verdict.Checker, digest, robot)
				}
			}
		}
	}
}
