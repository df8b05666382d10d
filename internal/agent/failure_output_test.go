package agent_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

// failedWaitResult is the JSON of a "wisp rollout wait" that has failed.
type failedWaitResult struct {
	protocol.RolloutCounts
	Behind []protocol.BehindRobot
	Error  string
}

func (s *testSite) requireFailedWait(arguments ...string) failedWaitResult {
	s.Helper()
	output, err := s.runCommand(s.cluster.Nodes[0].Endpoint, s.cluster.AdminToken, append([]string{"rollout", "wait", "--json"}, arguments...)...)
	require.Error(s, err)
	return decodeJSON[failedWaitResult](s, output)
}

func TestFailedRolloutWaitPrintsJSON(t *testing.T) {
	s := startSite(t)
	output, err := s.runCommand(s.cluster.Nodes[0].Endpoint, s.cluster.AdminToken, "rollout", "wait", "--json", followedTag)
	require.ErrorContains(t, err, "not found")
	require.Empty(t, output, "an object without a status")

	s.pushImage(followedTag, fileSizes{"broken": 100})
	require.Contains(t, s.requireFailedWait(followedTag, "--timeout", "1s").Error, "timeout of 1s")

	s.newRobot().startAgent("--follow", followedTag, "--name", "canary", "--on-activate", "false")
	actual := s.requireFailedWait(followedTag)
	require.Contains(t, actual.Error, "failed on 1 of 1 robots")
	require.Equal(t, 1, actual.FailedCount)
	require.Equal(t, "canary", actual.Behind[0].Name)
}

func (s *testSite) waitForMetrics(url, token string, expectedLines ...string) {
	s.Helper()
	for _, line := range expectedLines {
		s.waitUntil("the metrics include "+line, func() bool {
			_, metrics := s.fetchURL(url+"/metrics", token)
			return strings.Contains(metrics, "\n"+line+"\n")
		})
	}
}

func TestMetricsShowAWithdrawnActiveVersionAndAFailedActivation(t *testing.T) {
	s := startSite(t)
	registryURL, metricsAddress := s.cluster.Nodes[0].Endpoint, servertest.FindFreeAddress(t)
	s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag, "--manual-activation", "--metrics-listen", metricsAddress, "--on-activate", "test $WISP_SEQUENCE -lt 4")
	activateVersion := func(version object.Digest) (failure string) {
		robot.pullImage(followedTag)
		s.runAdmin("activate", followedTag, "--data-dir", robot.directory)
		return robot.waitForActivationResult(version)
	}
	robot.pullImage(followedTag)
	require.Empty(t, activateVersion(s.pushImage(followedTag, fileSizes{"second": 100})))

	s.runAdmin("rollout", "rollback", followedTag)
	require.Contains(t, s.runAdmin("rollout", "wait", followedTag), "the active version is withdrawn")
	s.waitForMetrics(registryURL, s.cluster.AdminToken,
		`wisp_tag_robots_behind{tag="app:stable"} 1`, `wisp_tag_robots_withdrawn{tag="app:stable"} 1`, `wisp_tag_robots_inactive{tag="app:stable"} 1`)
	s.waitForMetrics("http://"+metricsAddress, "", "wisp_agent_withdrawn_references 1", "wisp_agent_stalled 0")
	require.Equal(t, []string{followedTag}, robot.getStatus().WithdrawnReferences)

	require.NotEmpty(t, activateVersion(s.pushImage(followedTag, fileSizes{"third": 100})))
	s.waitForMetrics(registryURL, s.cluster.AdminToken, `wisp_tag_robots_failed{tag="app:stable"} 1`, `wisp_site_stalled{site="depot"} 1`)
	s.waitForMetrics("http://"+metricsAddress, "", "wisp_agent_stalled 1")
}
