package localcluster_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFleetStatusOfARelease3NodeHasCountsAndPages(t *testing.T) {
	t.Parallel()
	cluster := startReleaseCluster(t, testenv.BuildRelease3(t), 1)
	first := cluster.pushFile("one", "app:stable")
	var robots []*robotProcess
	for site, flags := range map[string][]string{"depot": {"--manual-activation"}, "harbor": {"--health-check", "false", "--hook-timeout", "1s"}} {
		robot := cluster.newRobot("robot", cluster.requireSuccess("token", "create", "--site", site), cluster.joinEndpoints())
		robot.arguments = append(robot.arguments, flags...)
		robot.startAgent()
		robots = append(robots, robot)
	}
	waitForImage(first, robots...)
	cluster.pushFile("two", "app:stable")

	cluster.executable = ""
	readStatus := func(flags ...string) (status protocol.FleetStatus) {
		output := cluster.requireSuccess(append([]string{"fleet", "status", "--json"}, flags...)...)
		require.NoError(t, json.Unmarshal([]byte(output), &status))
		return status
	}
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		tags := readStatus("--summary").Tags
		require.Len(collector, tags, 1)
		require.Equal(collector, []int{2, 1, 1}, []int{tags[0].FollowerCount, tags[0].InactiveCount, tags[0].FailedFollowerCount})
	}, waitTimeout, pollInterval)

	page := readStatus("--after", "depot", "--limit", "1")
	require.Len(t, page.Sites, 1)
	require.Len(t, page.Robots, 1)
	require.Equal(t, "harbor", page.Robots[0].Site)
	require.Equal(t, 2, page.Totals.SiteCount)
}
