package peer_test

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/testenv"
)

// childVariable is set in a process that runs the child's part of a test.
const childVariable = "WISP_PEER_TEST_CHILD"

func newChildCommand(t *testing.T, argument string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"="+argument)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func TestPausedLeaderLeavesAndRejoins(t *testing.T) {
	t.Parallel()
	if address := os.Getenv(childVariable); address != "" {
		leader := startMesh(t, "leader")
		leader.SetLeader(true)
		leader.AddAddresses(address)
		select {}
	}
	follower := startMesh(t, "follower")
	leader := newChildCommand(t, follower.Addresses()[0])
	require.NoError(t, leader.Start())
	t.Cleanup(func() { _ = leader.Wait() })
	peertest.WaitForMembers(t, 1, follower)

	require.NoError(t, leader.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(leader.Process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	start := time.Now()
	_, err = peer.Call(t.Context(), follower, "leader", echoRoute, "text")
	require.ErrorIs(t, err, peer.ErrNotMember)
	peertest.WaitForMembers(t, 0, follower)
	t.Logf("pause detected after %s", time.Since(start))

	require.NoError(t, leader.Process.Signal(syscall.SIGCONT))
	peertest.WaitForMembers(t, 1, follower)
	require.NoError(t, leader.Process.Kill())
	start = time.Now()
	peertest.WaitForMembers(t, 0, follower)
	t.Logf("exit detected after %s", time.Since(start))
}

func TestMDNSDiscovery(t *testing.T) {
	t.Parallel()
	testenv.RequireRoot(t)
	ip := testenv.RequireProgram(t, "ip")
	if os.Getenv(childVariable) == "" {
		child := newChildCommand(t, "namespace")
		child.SysProcAttr.Cloneflags = syscall.CLONE_NEWNET
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	start := func(robot, listenAddress string) *peer.Mesh {
		config := newConfig(t, robot)
		config.ListenAddress = listenAddress
		mesh, _ := peertest.Start(t, config)
		return mesh
	}
	// The first agent starts before its interface exists. The network has no default route.
	wildcard := start("wildcard", ":7001")
	configure := exec.CommandContext(t.Context(), ip, "-batch", "-")
	configure.Stdin = strings.NewReader("link set lo up\ntuntap add lan mode tap\naddress add 10.9.0.1/24 dev lan\nlink set lan up\n")
	output, err := configure.CombinedOutput()
	require.NoError(t, err, "%s", output)
	loopback := start("loopback", "127.0.0.1:7002")

	peertest.WaitForMembers(t, 1, wildcard, start("specific", "10.9.0.1:7003"))
	require.Equal(t, []string{"10.9.0.1:7001"}, wildcard.Addresses())
	require.Empty(t, loopback.Members())
}
