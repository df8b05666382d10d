package agent_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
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
	require.Contains(t, s.requireFailedWait(followedTag).Error, "not found")

	s.pushImage(followedTag, fileSizes{"broken": 100})
	require.Contains(t, s.requireFailedWait(followedTag, "--timeout", "1s").Error, "timeout of 1s")

	s.newRobot().startAgent("--follow", followedTag, "--name", "canary", "--on-activate", "false")
	actual := s.requireFailedWait(followedTag)
	require.Contains(t, actual.Error, "failed on 1 of 1 robots")
	require.Equal(t, 1, actual.FailedCount)
	require.Equal(t, "canary", actual.Behind[0].Name)
}
