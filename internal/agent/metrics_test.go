package agent_test

import (
	"net"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDocumentedMetricsAreServed(t *testing.T) {
	s := startSite(t)
	listener, err := net.Listen("tcp", "127.0.0.77:0") // No other test takes ports of this address.
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	s.newRobot().startAgent("--follow", followedTag, "--metrics-listen", listener.Addr().String())
	s.waitUntil("the robot is reported", func() bool { return len(s.getFleetStatus().Robots) == 1 })
	s.pushImage(followedTag, fileSizes{"map": 1000})
	s.runAdmin("rollout", "wait", followedTag)
	s.waitUntil("the download is metered", func() bool { return s.getFleetStatus().Sites[0].UplinkBytes > 0 })

	_, agentMetrics := s.fetchURL("http://"+listener.Addr().String()+"/metrics", "")
	_, registryMetrics := s.fetchURL(s.cluster.Nodes[0].Endpoint+"/metrics", s.cluster.AdminToken)
	manual, err := os.ReadFile("../../docs/fleet.md")
	require.NoError(t, err)
	names := regexp.MustCompile(`wisp_[a-z_]+`).FindAllString(string(manual), -1)
	require.NotEmpty(t, names)
	for _, name := range names {
		require.Contains(t, agentMetrics+registryMetrics, "# TYPE "+name+" ")
	}
}
