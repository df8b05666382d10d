package agent_test

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
)

func TestDocumentedMetricsAreServed(t *testing.T) {
	s := startSite(t)
	metricsAddress := servertest.FindFreeAddress(t)
	s.newRobot().startAgent("--follow", followedTag, "--metrics-listen", metricsAddress)
	s.waitUntil("the robot is reported", func() bool { return len(s.getFleetStatus().Robots) == 1 })
	s.pushImage(followedTag, fileSizes{"map": 1000})
	s.runAdmin("rollout", "wait", followedTag)
	s.waitUntil("the download is metered", func() bool { return s.getFleetStatus().Sites[0].UplinkBytes > 0 })
	s.pushImage("app:next", fileSizes{"map": 2000})
	s.runAdmin("rollout", "start", "app:next", followedTag, "--stage", "site=depot")
	s.runAdmin("uplink", "set", "depot", "--monthly-budget", "1GB")
	urlPath := filepath.Join(t.TempDir(), "url")
	require.NoError(t, os.WriteFile(urlPath, []byte("http://"+metricsAddress), 0o600))
	s.runAdmin("webhook", "set", "chat", "--url-file", urlPath)

	_, agentMetrics := s.fetchURL("http://"+metricsAddress+"/metrics", "")
	_, registryMetrics := s.fetchURL(s.cluster.Nodes[0].Endpoint+"/metrics", s.cluster.AdminToken)
	manual, err := os.ReadFile("../../docs/fleet.md")
	require.NoError(t, err)
	names := regexp.MustCompile(`wisp_[a-z_]+`).FindAllString(string(manual), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, agentMetrics+registryMetrics, "# TYPE "+name+" ")
	}
}
