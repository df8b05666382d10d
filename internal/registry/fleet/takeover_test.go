package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
)

func TestWipedRobotKeepsItsPinAndExpiry(t *testing.T) {
	f := newSelectionFleet(t)
	first, fix := f.pushVersion("v1", "").Digest, f.pushVersion("fix", "")
	for name, duration := range map[string]time.Duration{"a": 0, "b": time.Hour} {
		robots := []protocol.RobotRequest{{Site: "depot", Robot: name}}
		require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutPin, Source: fix, Robots: robots, PinDuration: duration}))
	}
	requireVersionsAfter := func(duration time.Duration, expected ...object.Digest) {
		metadatatest.AdvanceUptime(t, f.store, duration)
		require.NoError(t, f.store.Tags.SyncTags(t.Context()))
		f.removeExpiredPins(t.Context())
		require.Equal(t, expected, f.listOwnVersions())
	}
	earlierDisk := f.robots["a"]
	requireVersionsAfter(40*time.Minute, fix.Digest, fix.Digest, first)
	for _, name := range []string{"a", "b", "c"} {
		f.robots[name] = f.addRobot(name)
	}
	requireVersionsAfter(10*time.Minute, fix.Digest, fix.Digest, first)
	requireVersionsAfter(20*time.Minute, fix.Digest, first, first)

	f.robots["a"] = f.enrollRobot(earlierDisk)
	require.Equal(t, []object.Digest{fix.Digest, first, first}, f.listOwnVersions())
	require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutUnpin, Robots: []protocol.RobotRequest{{Site: "depot", Robot: "a"}}}))
	event, err := f.store.Tags.GetTag(t.Context(), stableTag)
	require.NoError(t, err)
	require.Empty(t, event.Rollout.Pins)
}

func TestMinSequenceOfAWipedRobotExcludesTheRecordsOfItsFormerKey(t *testing.T) {
	f := newSelectionFleet(t)
	robots := []protocol.RobotRequest{{Site: "depot", Robot: "a"}}
	require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutPin, Source: f.pushVersion("fix", ""), Robots: robots}))
	earlier := f.resolveTag("depot")
	f.addRobot("a")
	f.addRobot("b")

	require.NoError(t, f.store.Robots.SyncRobots(t.Context()))
	for _, robot := range f.store.Robots.ListRobots("depot") {
		actual, err := f.store.Tags.ListMinSequences(t.Context(), robot)
		require.NoError(t, err)
		if robot.Name != "a" {
			require.Empty(t, actual)
			continue
		}
		require.Greater(t, actual[stableTag.String()], earlier.Sequence)
		require.LessOrEqual(t, actual[stableTag.String()], f.resolveTag("depot").Sequence)
	}
}

func TestWipedCanaryStaysSelected(t *testing.T) {
	f := newSelectionFleet(t)
	first, candidate := f.pushVersion("v1", "").Digest, f.pushVersion("v2", "")
	f.addLabel("depot", "b", "role", "canary")
	require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutStart, Source: candidate, Selection: &protocol.Selection{Selector: "role=canary"}}))
	for _, name := range []string{"b", "c"} {
		f.robots[name] = f.addRobot(name)
	}
	require.Equal(t, []object.Digest{first, candidate.Digest, first}, f.listOwnVersions())
}
