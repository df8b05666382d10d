package agent_test

import (
	"fmt"
	"net"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/store"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/lab/fault/disk"
)

func TestPruneAndDiskLimits(t *testing.T) {
	s := startSite(t)
	robot := s.newRobot()
	for index := range 3 {
		s.pushImage(followedTag, fileSizes{fmt.Sprint(index): mebibyte})
		robot.pullImage(followedTag)
	}
	result := decodeJSON[store.CollectResult](t, s.runAdmin("prune", "--json", "--data-dir", robot.directory))
	require.Equal(t, 1, result.ImageCount)
	require.GreaterOrEqual(t, result.FreedBytes, int64(mebibyte))

	s.requireAdminError("expected a size", "agent", "--min-free", "much")
	robot.startAgent("--min-free", "1PB", "--disk-budget", "0")
	s.pushImage(followedTag, fileSizes{"next": mebibyte})
	_, err := robot.runCommand("pull", followedTag)
	require.ErrorContains(t, err, "to leave free (--min-free)")
}

func TestAgentNotifiesSystemdBeforeEnrollment(t *testing.T) {
	s := startSite(t)
	socket, err := net.ListenPacket("unixgram", filepath.Join(t.TempDir(), "notify"))
	require.NoError(t, err)
	defer socket.Close()
	robot := s.newRobot()
	robot.isUplinkDown.Store(true)
	robot.process = s.buildCommand(t.Context(), robot.endpoint, robot.token, "agent", "--data-dir", robot.directory, "--listen", "127.0.0.1:0")
	robot.process.Env = append(robot.process.Env, "NOTIFY_SOCKET="+socket.LocalAddr().String())
	require.NoError(t, robot.process.Start())

	require.NoError(t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	message := make([]byte, 100)
	size, _, err := socket.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:size]))
}

func TestTagRollbackWorksOnAFullDisk(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequireProgram(t, "mkfs.ext4")
	s := startSite(t)
	mountPoint := filepath.Join(t.TempDir(), "disk")
	filesystem, err := disk.Create(mountPoint)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, filesystem.Close()) })
	robot := s.newRobot()
	robot.directory = mountPoint

	hook, waitForActivation := s.newHookLog()
	first := s.pushImage(followedTag, fileSizes{"first": 100})
	robot.startAgent("--follow", followedTag, "--on-activate", hook)
	waitForActivation(first)
	second := s.pushImage(followedTag, fileSizes{"second": 100})
	waitForActivation(first, second)
	require.Empty(t, robot.waitForActivationResult(second)) // A restart repeats a hook whose result is not recorded.

	robot.stopAgent(syscall.SIGTERM)
	require.NoError(t, filesystem.ConsumeFreeSpace())
	robot.startAgent("--follow", followedTag, "--on-activate", hook)
	s.runAdmin("rollout", "rollback", followedTag)
	waitForActivation(first, second, first)
}
