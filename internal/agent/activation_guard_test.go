package agent_test

import (
	"bufio"
	"bytes"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

func TestFirstPullFollowsARollback(t *testing.T) {
	s := startSite(t)
	hook, waitForHook := s.newHookLog()
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	s.pushImage(followedTag, fileSizes{"withdrawn": 4 * mebibyte})
	robot := s.newRobot()
	robot.isRadioWeak.Store(true)
	robot.startAgent("--follow", followedTag, "--on-ready", hook, "--on-activate", hook)

	// The first line of progress shows that the command has reached the agent.
	pull := s.buildCommand(t.Context(), robot.endpoint, robot.token, "pull", followedTag, "--json", "--data-dir", robot.directory)
	progress, err := pull.StderrPipe()
	require.NoError(t, err)
	var output bytes.Buffer
	pull.Stdout = &output
	require.NoError(t, pull.Start())
	require.True(t, bufio.NewScanner(progress).Scan())
	s.waitForUplinkBytes(s.uplinkBytes.Load() + 4*weakRadioRate)

	s.runAdmin("rollout", "rollback", followedTag)
	s.isUplinkSlow.Store(true)
	robot.isRadioWeak.Store(false)
	require.NoError(t, pull.Wait())
	require.Equal(t, first, decodeJSON[protocol.ImageStatus](t, output.String()).Digest)
	waitForHook(first, first)
	s.requireUplinkBytes(3 * mebibyte)
}

func TestStatusKeepsAReferenceWhoseReadyImageIsDamaged(t *testing.T) {
	s := startSite(t)
	active := s.pushImage(followedTag, fileSizes{"first": 100})
	robot := s.newRobot().startAgent("--follow", followedTag, "--manual-activation")
	robot.pullImage(followedTag)
	s.pushImage(followedTag, fileSizes{"second": 100})
	robot.pullImage(followedTag)
	robot.stopAgent(syscall.SIGTERM)
	robot.corruptFile("second", 100)

	s.requireAdminError("image is incomplete", "activate", followedTag, "--data-dir", robot.directory)
	require.Equal(t, active, robot.getActiveDigest())
	status := robot.getStatus()
	require.Equal(t, []string{followedTag}, status.DamagedReferences)
	require.Equal(t, active, status.Images[0].ActiveDigest)
	require.True(t, status.Images[0].IsDamaged)
}
