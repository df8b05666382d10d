package fleet

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// tagVersions maps tags of one repository to versions. A robot awaits a tag whose version is 0.
type tagVersions map[string]byte

func (v tagVersions) buildState() (state protocol.RobotState) {
	for _, tag := range slices.Sorted(maps.Keys(v)) {
		if reference := (protocol.Reference{Repository: "app", Tag: tag}); v[tag] == 0 {
			state.AwaitedTags = append(state.AwaitedTags, reference)
		} else {
			state.Images = append(state.Images, protocol.ImageStatus{Reference: reference, Digest: object.Digest{v[tag]}})
		}
	}
	return state
}

func TestPreviousVersionOfEachReferenceIsProtected(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		reports  []tagVersions
		expected []object.Digest
	}{
		"two tags":               {[]tagVersions{{"a": 1, "b": 11}, {"a": 2, "b": 11}, {"a": 2, "b": 12}, {"a": 2, "b": 13}}, []object.Digest{{1}, {2}, {12}, {13}}},
		"pull and remove":        {[]tagVersions{{"a": 1}, {"a": 2}, {"a": 2, "debug": 11}, {"a": 2}}, []object.Digest{{1}, {2}, {11}}},
		"update after a removal": {[]tagVersions{{"a": 1, "debug": 11}, {"a": 1}, {"a": 2}, {"a": 3}}, []object.Digest{{2}, {3}}},
		"damaged image":          {[]tagVersions{{"a": 1, "b": 11}, {"a": 2, "b": 11}, {"a": 0, "b": 11}, {"a": 0, "b": 12}, {"a": 2, "b": 12}}, []object.Digest{{1}, {2}, {11}, {12}}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			robot := f.addRobot("picker")
			session := f.openSession(robot, 1)
			for _, versions := range test.reports {
				session.HandleMessage(buildReport(versions.buildState(), robot))
				f.flushReports()
			}
			require.ElementsMatch(t, test.expected, f.listProtectedVersions())
		})
	}
}

func TestRenamedOrMovedRobotKeepsItsPreviousVersion(t *testing.T) {
	t.Parallel()
	for _, site := range []string{"depot", "harbor"} {
		f := newTestFleet(t)
		leader, robot := f.addRobot("leader"), f.addRobot("picker")
		session := f.openSession(leader, 1)
		for _, version := range []byte{1, 2} {
			session.HandleMessage(buildReport(buildState(version), robot))
			f.flushReports()
		}

		robot.Site, robot.Robot = site, "renamed"
		robot = f.enrollRobot(robot)
		session.HandleMessage(buildReport(buildState(9), leader))
		require.ElementsMatch(t, []object.Digest{{1}, {2}, {9}}, f.listProtectedVersions(), "before the first report at %s", site)
		f.openSession(robot, 2).HandleMessage(buildReport(buildState(2), robot))
		require.ElementsMatch(t, []object.Digest{{1}, {2}, {9}}, f.listProtectedVersions(), "after the first report at %s", site)
	}
}

func TestFallbackVersionIsProtected(t *testing.T) {
	t.Parallel()
	runs := func(version byte) protocol.ImageStatus { return protocol.ImageStatus{Digest: object.Digest{version}} }
	checks := func(version byte) protocol.ImageStatus {
		return protocol.ImageStatus{Digest: object.Digest{version}, IsHealthCheckPending: true}
	}
	holds := func(ready, active byte, failure string) protocol.ImageStatus {
		return protocol.ImageStatus{Digest: object.Digest{ready}, ActiveDigest: object.Digest{active}, HealthFailure: failure}
	}
	for name, test := range map[string]struct {
		reports  []protocol.ImageStatus
		expected []object.Digest
	}{
		"skipped versions":     {[]protocol.ImageStatus{runs(1), holds(2, 1, ""), holds(3, 1, ""), checks(3)}, []object.Digest{{1}, {2}, {3}}},
		"after a passed check": {[]protocol.ImageStatus{runs(1), holds(2, 1, ""), holds(3, 1, ""), checks(3), runs(3)}, []object.Digest{{1}, {2}, {3}}},
		"after the next one":   {[]protocol.ImageStatus{runs(1), holds(2, 1, ""), holds(3, 1, ""), runs(3), checks(4), runs(4)}, []object.Digest{{3}, {4}}},
		"failed version":       {[]protocol.ImageStatus{runs(1), checks(2), holds(2, 1, "failed"), checks(3), runs(3)}, []object.Digest{{1}, {2}, {3}}},
		"unfinished checks": {
			[]protocol.ImageStatus{runs(1), checks(2), checks(3), checks(4), checks(5), checks(6), checks(7)}, []object.Digest{{1}, {4}, {5}, {6}, {7}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			robot := f.addRobot("picker")
			session := f.openSession(robot, 1)
			for _, image := range test.reports {
				image.Reference = protocol.Reference{Repository: "app", Tag: "stable"}
				session.HandleMessage(buildReport(protocol.RobotState{Images: []protocol.ImageStatus{image}}, robot))
				f.flushReports()
			}
			require.ElementsMatch(t, test.expected, f.listProtectedVersions())
		})
	}
}

func TestVersionsOfOmittedImagesAreProtected(t *testing.T) {
	t.Parallel()
	for imageCount, expectedErr := range map[int]error{protocol.MaxRobotImageCount + 2: nil, 600: metadata.ErrUnsavedReport} {
		f := newTestFleet(t)
		robot := f.addRobot("picker")
		var state protocol.RobotState
		var expected []object.Digest
		for index := range imageCount {
			ready, active := object.ComputeDigest(fmt.Append(nil, "ready", index)), object.ComputeDigest(fmt.Append(nil, "active", index))
			reference := protocol.Reference{Repository: "maps", Tag: fmt.Sprint(index)}
			state.Images = append(state.Images, protocol.ImageStatus{Reference: reference, Digest: ready, ActiveDigest: active})
			expected = append(expected, ready, active)
		}
		f.openSession(robot, 1).HandleMessage(buildReport(state.Truncate(), robot)) // The leader and the registry both truncate.
		f.flushReports()
		actual, err := f.ListReportedVersions(t.Context())
		if require.ErrorIs(t, err, expectedErr); expectedErr == nil {
			require.ElementsMatch(t, expected, actual)
		}
	}
}
