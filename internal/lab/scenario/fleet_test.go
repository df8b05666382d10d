package scenario

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/treediff"
)

const minimalFleet = "version = 1\nsites = 300\nrobots = 2400\nfollowed_tags = 8\ninitial_tags = ['a', 'b']\n[[steps]]\naction = 'push'\ntag = 'c'\n"

func TestFleetFilesAreValid(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("../../../scenarios/fleet/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		_, err = ParseFleet(content)
		require.NoError(t, err, path)
	}
}

func TestParseFleetRefusesInvalidValues(t *testing.T) {
	t.Parallel()
	for expected, content := range map[string]string{
		"robots is 9001":        strings.Replace(minimalFleet, "2400", "9001", 1),
		"the maximum of rtt_ms": "rtt_ms = [2, 1]\n" + minimalFleet,
		"faults.site_percent":   minimalFleet + "faults = [{action = 'kill-leader'}]",
		"faults.action":         minimalFleet + "faults = [{action = 'pause-node'}]",
		"faults.zone is 1":      minimalFleet + "faults = [{action = 'kill-leader', site_percent = 1, zone = 1}]",
		"largest_sites is -1":   "largest_sites = -1\n" + minimalFleet,
		"unknown key":           minimalFleet + "limit = 1",
	} {
		_, err := ParseFleet([]byte(content))
		require.ErrorContains(t, err, expected)
	}
}

func FuzzParseFleet(f *testing.F) {
	f.Add([]byte(minimalFleet))
	f.Fuzz(func(t *testing.T, content []byte) {
		fleet, err := ParseFleet(content)
		if err != nil {
			return
		}
		robotCount, unsharded := 0, fleet.drawSites(fleet.DedicatedSiteCount+fleet.EmulatedShardCount+1)
		for index, actual := range fleet.drawSites(fleet.DedicatedSiteCount + fleet.EmulatedShardCount + 7) {
			require.NoError(t, checkRange("site size", actual.RobotCount, fleet.SiteSize[0], fleet.SiteSize[1]))
			require.NoError(t, actual.validateGroup())
			robotCount, actual.shard = robotCount+actual.RobotCount, unsharded[index].shard
			require.Equal(t, unsharded[index], actual)
		}
		require.Equal(t, fleet.RobotCount, robotCount)
	})
}

func TestDrawnSitesSpanTheSizeRangeAndKeepDedicatedShards(t *testing.T) {
	t.Parallel()
	fleet, err := ParseFleet([]byte("dedicated_sites = 2\n" + minimalFleet))
	require.NoError(t, err)
	siteCounts, robotCounts := map[int]int{}, make([]int, 6)
	for _, site := range fleet.drawSites(len(robotCounts)) {
		siteCounts[site.RobotCount]++
		robotCounts[site.shard] += site.RobotCount
	}
	require.GreaterOrEqual(t, siteCounts[30], 3)
	require.Equal(t, []int{4, 4}, robotCounts[4:])
	require.InDeltaSlice(t, []int{598, 598, 598, 598}, robotCounts[:4], 4)
}

func TestLargestFleetHasUnevenSitesAndEmulatesTheLargeOnes(t *testing.T) {
	t.Parallel()
	content, err := os.ReadFile(filepath.Join(scenarioDirectory, "fleet", "50000-sites.toml"))
	require.NoError(t, err)
	fleet, err := ParseFleet(content)
	require.NoError(t, err)
	siteCounts, shardSiteCounts, agentCount, robotCount := map[int]int{}, make([]int, fleet.EmulatedShardCount+10), 0, 0
	for _, site := range fleet.drawSites(len(shardSiteCounts)) {
		siteCounts[site.RobotCount]++
		shardSiteCounts[site.shard]++
		if robotCount += site.RobotCount; site.shard >= fleet.EmulatedShardCount {
			require.LessOrEqual(t, site.RobotCount, fleet.MaxAgentSiteSize)
			agentCount += site.RobotCount
		}
	}
	require.Equal(t, 100_000, robotCount)
	require.Equal(t, fleet.LargestSiteCount, siteCounts[250])
	require.Greater(t, siteCounts[1], fleet.SiteCount/2)
	require.GreaterOrEqual(t, agentCount, 300)
	require.Less(t, slices.Max(shardSiteCounts), 2500)
}

func TestFaultCommandGetsItsTarget(t *testing.T) {
	t.Parallel()
	fleet, err := ParseFleet([]byte(minimalFleet + "faults = [{action = 'kill-node', zone = 2}]"))
	require.NoError(t, err)
	require.NoError(t, fleet.Steps[0].runFaultCommand(t.Context(), `test "$WISP_LAB_TARGET" = zone2`))
}

func TestVerificationDetectsOneWrongOrMissingTree(t *testing.T) {
	t.Parallel()
	expected := ComputeTreeDigest(treediff.Tree{"file": {LinkCount: 1, ContentHash: "1"}})
	wrong := ComputeTreeDigest(treediff.Tree{"file": {LinkCount: 1, ContentHash: "1", UID: 1}})
	messages := []shardMessage{{TreeDigests: map[string]int{expected: 2}}, {Shard: 1, TreeDigests: map[string]int{expected: 1, wrong: 1}}}
	_, err := verifyTreeDigests(messages, expected, 4)
	require.ErrorContains(t, err, "3 of 4 mounted trees equal containerd's; shards [1]")
	_, err = verifyTreeDigests(messages[:1], expected, 3)
	require.ErrorContains(t, err, "2 of 3")
}

func TestMergedResultsHavePercentilesAndAPlot(t *testing.T) {
	t.Parallel()
	actual := mergeResults("a < b", []shardMessage{
		{Sites: []FleetSiteResult{{SiteResult: SiteResult{ReadySeconds: []float64{11, 12, 13}, FloorSeconds: 8}}}},
		{Sites: []FleetSiteResult{{SiteResult: SiteResult{ReadySeconds: []float64{9}}}}, Host: HostResult{[]float64{89, 90, 100}}},
	})
	require.Equal(t, Distribution{Median: 11, P90: 13, P99: 13, Max: 13}, actual.Summary.ReadySeconds)
	require.Equal(t, Distribution{Median: 2, P90: 9, P99: 9, Max: 9}, actual.Summary.ExcessSeconds)
	require.Equal(t, Distribution{Median: 0, P90: 2, P99: 2, Max: 2}, actual.Summary.SaturatedSeconds)
	var plot struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal([]byte((&FleetReport{Steps: []FleetStepResult{actual}}).FormatPlot()), &plot))
	require.Contains(t, plot.Texts, "a < b (4 robots)")
}
