package agent_test

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

func TestKnownIssueLoneAgentOfRelease3GetsNoUpdateAtASiteWithAPolicy(t *testing.T) {
	s := startSite(t)
	current := s.executable
	binary, err := os.ReadFile(current)
	require.NoError(t, err)
	s.runAdmin("activation", "set", "depot", "--max-concurrent", "1")
	robot := s.newRobot()
	robot.pushAgent(binary)

	s.executable = testenv.BuildRelease3(t)
	robot.startAgent("--self-update", agentTag)
	t.Cleanup(func() { robot.stopAgent(syscall.SIGTERM) })
	s.executable = current
	var isRefused bool
	s.waitUntil("the agent is refused or updated", func() bool {
		isRefused = strings.Contains(robot.getStatus().StallReason, "has an activation policy")
		return isRefused || robot.isRunningBinary(binary)
	})
	testenv.ExpectFailure(t, !isRefused, "the registry refuses the lease")
}
