package rollout

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// newLabeledTag returns a tag at version 1, whose sites have three robots each. The first two sites are in the region "eu". The
// robot with key 1 has the hardware "orin", and the one with key 2 is offline.
func newLabeledTag(t *testing.T, sites ...string) *testTag {
	t.Parallel()
	tag := newTestTag(t, sites...)
	tag.fleet.GetSiteLabels = func(site string) protocol.Labels {
		if slices.Index(sites, site) < 2 {
			return protocol.Labels{"region": "eu"}
		}
		return protocol.Labels{"region": "us"}
	}
	tag.fleet.ListRobots = func(site string) (robots []Robot) {
		for key := protocol.RobotKey(1); key <= 3; key++ {
			robots = append(robots, Robot{ID: protocol.FormatRobotID(site, key), Name: fmt.Sprint("picker-", key), FollowsTag: true, Labels: tag.fleet.GetSiteLabels(site), IsOffline: key == 2})
		}
		robots[0].Labels["hardware"] = "orin"
		return robots
	}
	tag.pushVersion(1)
	return tag
}

func (g *testTag) trySelection(action protocol.RolloutAction, source int, selection protocol.Selection) error {
	return g.tryChange(protocol.RolloutChange{Action: action, Selection: &selection}, source)
}

func TestSelectionMeetsAllOfItsLimits(t *testing.T) {
	t.Parallel()
	type counts struct{ siteCount, robotCount int }
	for name, test := range map[string]struct {
		selection protocol.Selection
		expected  counts
	}{
		"labels of sites":         {protocol.Selection{Selector: "region=eu"}, counts{2, 0}},
		"labels of robots":        {protocol.Selection{Selector: "region=eu,hardware=orin"}, counts{0, 2}},
		"excluded robots":         {protocol.Selection{Selector: "region in (eu),!hardware"}, counts{0, 4}},
		"robots per site":         {protocol.Selection{RobotsPerSite: 2}, counts{0, 8}},
		"more than the site has":  {protocol.Selection{RobotsPerSite: 5}, counts{0, 12}},
		"named sites":             {protocol.Selection{Sites: []string{"d", "a", "d"}, RobotsPerSite: 1}, counts{0, 2}},
		"share of matching sites": {protocol.Selection{Selector: "region=us", Percent: 50}, counts{1, 0}},
		"all matching sites":      {protocol.Selection{Selector: "hardware", Percent: 100}, counts{0, 4}},
	} {
		t.Run(name, func(t *testing.T) {
			tag := newLabeledTag(t, "a", "b", "c", "d")
			for _, action := range []protocol.RolloutAction{protocol.RolloutStart, protocol.RolloutExpand} { // The repetition adds nothing.
				require.NoError(t, tag.trySelection(action, 2, test.selection))
				require.Equal(t, test.expected, counts{len(tag.event.Rollout.Sites), len(tag.event.Rollout.Robots)})
				require.Equal(t, makeVersion(1), tag.event.Version)
			}
		})
	}
}

func TestCanaryIsOnlineAndNotPinned(t *testing.T) {
	tag := newLabeledTag(t, "a", "b")
	tag.runCommand(protocol.RolloutPin, 5, 0, protocol.FormatRobotID("a", 1), "b")
	for candidate := 10; candidate < 30; candidate++ {
		require.NoError(t, tag.trySelection(protocol.RolloutStart, candidate, protocol.Selection{RobotsPerSite: 1}))
		require.Equal(t, []string{protocol.FormatRobotID("a", 3)}, tag.event.Rollout.Robots)
	}
}

func TestInvalidSelectionIsRefused(t *testing.T) {
	tag := newLabeledTag(t, "a")
	for _, selection := range []protocol.Selection{{}, {Selector: " "}, {Selector: "a=b=c"}, {Selector: "region=eu", Percent: 101}, {RobotsPerSite: -1}} {
		require.True(t, protocol.HasCode(tag.trySelection(protocol.RolloutStart, 2, selection), protocol.CodeInvalid), "%+v", selection)
	}
	require.ErrorContains(t, tag.trySelection(protocol.RolloutStart, 2, protocol.Selection{Selector: "region=asia"}), "matches no robot")
}

func TestSiteWithARelease3AgentIsSelectedOnlyAsAWhole(t *testing.T) {
	tag := newLabeledTag(t, "a", "b")
	tag.fleet.FindRelease3Robot = func(site string) string { return map[string]string{"b": "picker-old"}[site] }
	require.ErrorContains(t, tag.trySelection(protocol.RolloutStart, 2, protocol.Selection{RobotsPerSite: 1}), `"picker-old"`)
	require.ErrorContains(t, tag.tryCommand(protocol.RolloutPin, 2, 0, protocol.FormatRobotID("b", 1)), `"picker-old"`)
	require.NoError(t, tag.trySelection(protocol.RolloutStart, 2, protocol.Selection{Sites: []string{"a"}, RobotsPerSite: 1}))
	require.NoError(t, tag.trySelection(protocol.RolloutExpand, 0, protocol.Selection{Selector: "region=eu"}))
}

func TestFinishedCanariesAddNothingToTheRecordOfAPush(t *testing.T) {
	canaries, wholeSites := newLabeledTag(t, "a"), newTestTag(t, "a")
	wholeSites.pushVersion(1)
	for candidate := 2; candidate < 40; candidate++ {
		require.NoError(t, canaries.trySelection(protocol.RolloutStart, candidate, protocol.Selection{RobotsPerSite: 1}))
		wholeSites.runCommand(protocol.RolloutStart, candidate, 0, "a")
		for _, tag := range []*testTag{canaries, wholeSites} {
			if candidate%3 == 0 {
				tag.rollBack()
			} else {
				tag.runCommand(protocol.RolloutExpand, 0, 100)
			}
		}
	}

	var records []protocol.TagRecord
	for _, tag := range []*testTag{canaries, wholeSites} {
		tag.pushVersion(100)
		record, err := BuildSiteRecord(tag.event, "a", encodeVersion)
		require.NoError(t, err)
		records = append(records, record)
	}
	require.Equal(t, records[1], records[0])
}
