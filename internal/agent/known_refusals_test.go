package agent_test

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestKnownIssueRefusedAgentRestartsWithoutBackoff(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot()
	robot.token = s.createToken("--scope", "site", "--site", "refused")
	s.runAdmin("token", "revoke", protocol.ComputeTokenID(protocol.HashToken(robot.token)))
	_, err := robot.runCommand("agent", "--follow", followedTag)
	require.ErrorContains(t, err, "token")
	unit, err := os.ReadFile("../../packaging/root/lib/systemd/system/wisp-agent.service")
	require.NoError(t, err)

	hasBackoff := bytes.Contains(unit, []byte("RestartSteps=")) || bytes.Contains(unit, []byte("RestartPreventExitStatus="))
	testenv.ExpectFailure(t, hasBackoff, "the agent exits, and its unit restarts it at a constant interval")
}
