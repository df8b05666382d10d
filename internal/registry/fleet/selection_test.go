package fleet

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/metadata/metadatatest"
	"github.com/wisp-registry/wisp/internal/registry/rollout"
)

// newSelectionFleet adds the robots "a", "b" and "c" to "depot", whose "picker" is removed. All have reported v1.
func newSelectionFleet(t *testing.T) rolloutFleet {
	f := newRolloutFleet(t, "push v1")
	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "picker"}))
	delete(f.robots, "depot")
	for _, name := range []string{"a", "b", "c"} {
		f.robots[name] = f.addRobot(name)
	}
	f.reportOwnVersions()
	return f
}

func (f rolloutFleet) resolveOwnRecord(name string) protocol.TagRecord {
	record, _ := f.resolveTag(f.robots[name].Site).ApplyOverride(protocol.ComputeRobotKey(protocol.EncodeRobotKey(f.robots[name].key)))
	return record
}

// reportOwnVersions lets each robot report the version that it is to get, which fails on those of failedNames.
func (f rolloutFleet) reportOwnVersions(failedNames ...string) {
	sessions := map[string]*Reporter{"lab": f.openSession(f.robots["lab"], 1), "depot": f.openSession(f.robots["a"], 1)}
	for name, robot := range f.robots {
		record := f.resolveOwnRecord(name)
		image := protocol.ImageStatus{Reference: stableTag, Digest: record.Version, Sequence: record.Sequence}
		if slices.Contains(failedNames, name) {
			image.HealthFailure = "exit status 1"
		}
		report := buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, robot)
		report.Status[0].Agent.FeatureLevel = protocol.CurrentFeatureLevel
		sessions[robot.Site].HandleMessage(report)
	}
	f.flushReports()
}

func (f rolloutFleet) tryChange(change protocol.RolloutChange) error {
	change.RequestID, change.Tag = protocol.GenerateRequestID(), stableTag
	_, err := f.changeRollout(access.WithPrincipal(f.Context(), access.Principal{Scope: protocol.ScopeAdmin}), change)
	return err
}

func (f rolloutFleet) addLabel(site, robot, key, value string) {
	_, err := f.store.Labels.ChangeLabels(f.Context(), protocol.LabelChange{Site: site, Robot: robot, Added: protocol.Labels{key: value}})
	require.NoError(f, err)
}

func (f rolloutFleet) listOwnVersions() (versions []object.Digest) {
	for _, name := range []string{"a", "b", "c"} {
		versions = append(versions, f.resolveOwnRecord(name).Version)
	}
	return versions
}

func TestSelectorLimitsTheListsAndTotalsOfTheStatus(t *testing.T) {
	f := newSelectionFleet(t)
	f.addLabel("depot", "", "region", "eu")
	f.addLabel("depot", "b", "region", "us")
	for selector, expected := range map[string][]string{"region=eu": {"a", "c"}, "region!=eu": {"b", "picker"}, "region=asia": nil} {
		status, err := f.GetStatus(t.Context(), protocol.FleetQuery{Selector: selector})
		require.NoError(t, err)
		var names []string
		for _, robot := range status.Robots {
			names = append(names, robot.Name)
		}
		require.Equal(t, expected, names, selector)
		require.Equal(t, len(expected), status.Totals.RobotCount, selector)
		for _, tag := range status.Tags {
			require.Equal(t, len(expected), tag.UpToDateCount, selector)
		}
	}

	status := f.getStatus()
	require.Equal(t, 4, status.Tags[0].FollowerCount)
	require.Equal(t, protocol.Labels{"region": "eu"}, status.Sites[0].Labels)
	require.Equal(t, protocol.Labels{"region": "us"}, status.Robots[1].Labels)
}

func TestInvalidLabelChangeAltersNothing(t *testing.T) {
	f := newSelectionFleet(t)
	f.addLabel("depot", "a", "ring", "canary")
	excess := protocol.Labels{}
	for index := range rollout.MaxLabelCount {
		excess[fmt.Sprint("key", index)] = ""
	}
	for reason, change := range map[string]protocol.LabelChange{
		"invalid label key":    {Site: "depot", Robot: "a", Added: protocol.Labels{"a b": "c"}},
		"invalid value":        {Site: "depot", Robot: "a", Added: protocol.Labels{"ring": "<b>"}},
		"both set and removed": {Site: "depot", Robot: "a", Added: protocol.Labels{"ring": "1"}, RemovedKeys: []string{"ring"}},
		"leaves 65 labels":     {Site: "depot", Robot: "a", Added: excess},
		`site "yard" not`:      {Site: "yard", Added: protocol.Labels{"ring": "1"}},
		`robot "d" of site`:    {Site: "depot", Robot: "d", Added: protocol.Labels{"ring": "1"}},
	} {
		_, err := f.store.Labels.ChangeLabels(t.Context(), change)
		require.ErrorContains(t, err, reason)
	}
	require.Equal(t, protocol.Labels{"ring": "canary"}, f.getRobots()["a"].Labels)

	require.NoError(t, f.store.Robots.RemoveRobot(t.Context(), protocol.RobotRequest{Site: "depot", Robot: "a"}))
	remaining, err := f.store.Labels.ChangeLabels(t.Context(), protocol.LabelChange{Site: "depot", Robot: "a"})
	require.NoError(t, err)
	require.Empty(t, remaining.Labels)
}

func TestPauseLeavesTheCandidateOnlyToTheCanariesThatPassed(t *testing.T) {
	f := newSelectionFleet(t)
	first, second := f.pushVersion("v1", "").Digest, f.pushVersion("v2", "")
	f.addLabel("depot", "a", "ring", "canary")
	f.addLabel("depot", "b", "ring", "canary")
	require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutStart, Source: second, Selection: &protocol.Selection{Selector: "ring=canary"}}))
	f.addLabel("depot", "c", "ring", "canary")
	require.Equal(t, protocol.RolloutCounts{RobotCount: 2}, f.checkRollout().RolloutCounts)

	f.reportOwnVersions("b")
	require.Contains(t, f.checkRollout().Tag.Rollout.PauseReason, "1 robot, first on b at depot")
	require.Equal(t, []object.Digest{second.Digest, first, first}, f.listOwnVersions())
	f.reportOwnVersions()
	status := f.checkRollout()
	require.Equal(t, protocol.RolloutCounts{RobotCount: 1, ReadyCount: 1, ActiveCount: 1, FailedCount: 1, UncountedFailureCount: 1}, status.RolloutCounts)
	require.Equal(t, "b", status.Behind[0].Name)

	f.runCommands("resume")
	require.Equal(t, []object.Digest{second.Digest, second.Digest, first}, f.listOwnVersions())
	f.runCommands("rollback")
	require.Equal(t, []object.Digest{first, first, first}, f.listOwnVersions())
	require.True(t, f.resolveOwnRecord("a").Withdrawn.HasVersion(second.Digest))
	require.True(t, f.getRobots()["a"].Tags[0].IsActiveWithdrawn)
}

func TestPauseOfASiteHoldsBackEachRobotThatDoesNotRunTheCandidate(t *testing.T) {
	f := newSelectionFleet(t)
	first, second := f.pushVersion("v1", "").Digest, f.pushVersion("v2", "").Digest
	f.runCommands("start v2 @depot")
	record, session := f.resolveTag("depot"), f.openSession(f.robots["a"], 1)
	for name, activeDigest := range map[string]object.Digest{"a": {}, "b": first} {
		image := protocol.ImageStatus{Reference: stableTag, Digest: second, Sequence: record.Sequence, ActiveDigest: activeDigest}
		report := buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, f.robots[name])
		report.Status[0].Agent.FeatureLevel = protocol.CurrentFeatureLevel
		session.HandleMessage(report)
	}
	f.flushReports()

	for range 2 {
		f.runCommands("pause")
		require.Equal(t, []object.Digest{second, first, first}, f.listOwnVersions())
		require.False(t, f.resolveOwnRecord("a").Withdrawn.HasVersion(second))
		require.True(t, f.resolveOwnRecord("b").Withdrawn.HasVersion(second))
		require.Equal(t, protocol.RolloutCounts{RobotCount: 1, ReadyCount: 1, ActiveCount: 1}, f.checkRollout().RolloutCounts)
	}
	f.runCommands("resume")
	require.Equal(t, []object.Digest{second, second, second}, f.listOwnVersions())
	require.Empty(t, f.resolveOwnRecord("b").Withdrawn)
}

func TestPinOfARobotToAnEarlierVersionWithdrawsOnlyFromThatRobot(t *testing.T) {
	f := newSelectionFleet(t)
	f.runCommands("push v2", "push v3")
	require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutPin, Source: f.pushVersion("v1", ""), Robots: []protocol.RobotRequest{{Site: "depot", Robot: "a"}}}))
	second := f.pushVersion("v2", "").Digest
	for name, expected := range map[string]bool{"a": true, "b": false} {
		record := f.resolveOwnRecord(name)
		require.Equal(t, expected, record.Withdrawn.HasVersion(second), name)
		query := protocol.WithdrawalQuery{Tag: stableTag, Versions: []object.Digest{second}, RobotKey: protocol.ComputeRobotKey(protocol.EncodeRobotKey(f.robots[name].key))}
		result, err := f.store.Tags.FindWithdrawals(t.Context(), query, "depot")
		require.NoError(t, err)
		require.Equal(t, expected, len(result.Withdrawn) == 1, name)
		require.Equal(t, record.Sequence, result.Sequence, name)
	}
}

func TestPinExpiresByTheClustersUptimeUnlessItIsRenewed(t *testing.T) {
	f := newSelectionFleet(t)
	first, fix := f.pushVersion("v1", "").Digest, f.pushVersion("fix", "")
	pinRobot := func(name string, source protocol.Reference, duration time.Duration) {
		robots := []protocol.RobotRequest{{Site: "depot", Robot: name}}
		require.NoError(t, f.tryChange(protocol.RolloutChange{Action: protocol.RolloutPin, Source: source, Robots: robots, PinDuration: duration}))
	}
	requireVersionsAfter := func(duration time.Duration, expected ...object.Digest) {
		metadatatest.AdvanceUptime(t, f.store, duration)
		require.NoError(t, f.store.Tags.SyncTags(t.Context()))
		f.removeExpiredPins(t.Context())
		require.Equal(t, expected, f.listOwnVersions())
	}
	for _, name := range []string{"a", "b", "c"} {
		pinRobot(name, fix, time.Hour)
	}
	f.reportOwnVersions()
	pinRobot("b", protocol.Reference{}, 2*time.Hour)
	pinRobot("c", fix, 0)
	f.runCommands("push v1")

	requireVersionsAfter(time.Hour, fix.Digest, fix.Digest, fix.Digest)
	requireVersionsAfter(metadata.UptimeStep, first, fix.Digest, fix.Digest)
	requireVersionsAfter(time.Hour, first, first, fix.Digest)
	requireVersionsAfter(1000*time.Hour, first, first, fix.Digest)
}
