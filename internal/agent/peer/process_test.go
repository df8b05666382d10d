package peer_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/agent/peer/peertest"
	"github.com/wisp-registry/wisp/internal/base/testenv"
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

func TestProbeRemovesMemberThatFailsWithTheLeader(t *testing.T) {
	t.Parallel()
	if address := os.Getenv(childVariable); address != "" {
		leader := startMesh(t, "leader")
		leader.SetLeader(true)
		leader.AddAddresses(address)
		startMesh(t, "paused").AddAddresses(address)
		select {}
	}
	var survivors []*peer.Mesh
	for index := range 20 {
		survivors = append(survivors, startMesh(t, fmt.Sprint("survivor-", index)))
	}
	peertest.Connect(t, survivors...)
	child := newChildCommand(t, survivors[0].Addresses()[0])
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	peertest.WaitForMembers(t, 21, survivors...)

	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	startTime := time.Now()
	peertest.WaitForMembers(t, 19, survivors...)
	require.Less(t, time.Since(startTime), 10*time.Second, "followers' heartbeats alone would need 11 to 16 s")
}

func TestMemberThatIsNoWatcherDetectsAPausedLeader(t *testing.T) {
	if address := os.Getenv(childVariable); address != "" {
		peer.LimitWatchers(1)
		leader := startMesh(t, "leader")
		leader.SetLeader(true)
		leader.AddAddresses(address)
		select {}
	}
	t.Parallel()
	followers := []*peer.Mesh{startMesh(t, "first"), startMesh(t, "second"), startMesh(t, "third")}
	peertest.Connect(t, followers...)
	child := newChildCommand(t, followers[0].Addresses()[0])
	require.NoError(t, child.Start())
	t.Cleanup(func() { _ = child.Wait() })
	testenv.WaitUntil(t, func() bool {
		return len(slices.DeleteFunc(slices.Clone(followers), func(follower *peer.Mesh) bool { return !follower.HasUnwatchedLeader() })) == 2
	})

	require.NoError(t, child.Process.Signal(syscall.SIGSTOP))
	startTime := time.Now()
	peertest.WaitForMembers(t, 2, followers...)
	require.Less(t, time.Since(startTime), 10*time.Second, "the leader's heartbeats alone would need 15 s")
}

func startMeshAt(t *testing.T, robot, listenAddress string) *peer.Mesh {
	config := newConfig(t, robot)
	config.ListenAddress = listenAddress
	mesh, _ := peertest.Start(t, config)
	return mesh
}

func runIPCommands(t *testing.T, commands ...string) {
	configure := exec.CommandContext(t.Context(), "ip", "-batch", "-")
	configure.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	testenv.RunCommand(t, configure)
}

func TestMDNSDiscoveryBesideAnotherResponder(t *testing.T) {
	t.Parallel()
	if !testenv.EnterNetworkNamespace(t, nil) {
		return
	}
	avahi, err := net.ListenMulticastUDP("udp4", &net.Interface{Index: 1, Name: "lo"}, &net.UDPAddr{IP: net.IPv4(224, 0, 0, 252), Port: 5353})
	require.NoError(t, err)
	defer avahi.Close()

	// The first agent starts before its interfaces exist. The network has no default route.
	wildcard := startMeshAt(t, "wildcard", ":7001")
	runIPCommands(t, "tuntap add lan mode tap", "address add 10.9.0.1/24 dev lan", "link set lan up",
		"tuntap add vpn mode tun", "address add 10.8.0.1/24 dev vpn", "link set vpn up")
	loopback := startMeshAt(t, "loopback", "127.0.0.1:7002")
	peertest.WaitForMembers(t, 1, wildcard, startMeshAt(t, "specific", "10.9.0.1:7003"))
	require.Equal(t, []string{"10.9.0.1:7001", "10.8.0.1:7001"}, wildcard.Addresses())
	require.Empty(t, loopback.Members())

	_, err = avahi.WriteToUDP([]byte("unicast"), &net.UDPAddr{IP: net.IPv4(10, 9, 0, 1), Port: 5353})
	require.NoError(t, err)
	require.NoError(t, avahi.SetReadDeadline(time.Now().Add(time.Minute)))
	for buffer := make([]byte, 7); string(buffer) != "unicast"; {
		_, err = avahi.Read(buffer)
		require.NoError(t, err)
	}
}

func TestMDNSDiscoveryOverIPv6(t *testing.T) {
	t.Parallel()
	if testenv.EnterNetworkNamespace(t, []string{"link add lan type veth peer name switch", "address add fd00::1/64 dev lan nodad", "link set lan up", "link set switch up"}) {
		peertest.WaitForMembers(t, 1, startMeshAt(t, "first", ":7001"), startMeshAt(t, "second", ":7002"))
	}
}

func TestFormerOwnAddressIsDialedAgain(t *testing.T) {
	t.Parallel()
	if !testenv.EnterNetworkNamespace(t, []string{"tuntap add vpn mode tun", "address add 10.8.0.1/24 dev vpn", "link set vpn up"}) {
		return
	}
	nft := testenv.RequireProgram(t, "nft")
	first, second := startMeshAt(t, "first", ":7001"), startMeshAt(t, "second", ":7002")
	first.AddAddresses(first.Addresses()...)
	time.Sleep(time.Second) // A later dial would only make the test pass sooner.

	// The address now leads to the second agent.
	testenv.RunCommand(t, exec.Command(nft, "table ip test { chain output { type nat hook output priority -100; ip daddr 10.8.0.1 tcp dport 7001 redirect to :7002; }; }"))
	runIPCommands(t, "address add 10.8.0.2/24 dev vpn")
	peertest.WaitForMembers(t, 1, first)
	require.Equal(t, second.Name(), first.Members()[0].Name)
}
