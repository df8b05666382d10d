package agent_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/delta/archivetest"
	"github.com/wisp-registry/wisp/internal/object"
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

func TestKnownIssueAgentOfRelease3RefusesAnArchiveWithAnXZDelta(t *testing.T) {
	release3, s := testenv.BuildRelease3(t), startSite(t)
	pushModule := func(version string) object.Digest {
		directory := t.TempDir()
		content := archivetest.BuildXZ(t, append([]byte(version), archivetest.GenerateText(1, 200_000)...))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "module.ko.xz"), content, 0o644))
		return s.pushSource("rootfs:"+directory, followedTag)
	}
	base, robot, current := pushModule("first"), s.newRobot(), s.executable
	s.executable = release3
	robot.pullImage(followedTag)
	s.executable = current
	pushModule("second build")
	archive, _ := s.saveArchive("--base", "app@"+base.String())

	s.executable = release3
	_, err := robot.runCommand("archive", "load", archive)
	if err != nil {
		require.ErrorContains(t, err, "unsupported codec")
	}
	testenv.ExpectFailure(t, err == nil, err)
}
