package link

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// dropTimeout is how long a test waits for a packet that must not arrive.
const dropTimeout = 200 * time.Millisecond

func newTestNetwork(t testing.TB) *Network {
	t.Helper()
	testenv.RequireRoot(t)
	network := NewNetwork(1)
	t.Cleanup(func() { require.NoError(t, network.Close()) })
	return network
}

func addSite(t testing.TB, network *Network, uplink UplinkConfig, lan LANConfig) *LAN {
	t.Helper()
	site, err := network.AddSite(uplink, lan)
	require.NoError(t, err)
	return site
}

func addHost(t testing.TB, lan *LAN) *Host {
	t.Helper()
	host, err := lan.AddHost()
	require.NoError(t, err)
	return host
}

func openSocket[T io.Closer](t testing.TB, host *Host, open func() (T, error)) (socket T, err error) {
	t.Helper()
	err = host.Run(func() (err error) {
		socket, err = open()
		return err
	})
	if err == nil {
		t.Cleanup(func() { _ = socket.Close() })
	}
	return socket, err
}

type connection struct{ client, server net.Conn }

func dialHost(t testing.TB, client, server *Host, timeout time.Duration) (c connection, err error) {
	t.Helper()
	listener, err := openSocket(t, server, func() (*net.TCPListener, error) {
		return net.ListenTCP("tcp4", &net.TCPAddr{IP: server.Address().AsSlice()})
	})
	require.NoError(t, err)
	c.client, err = openSocket(t, client, func() (net.Conn, error) {
		return (&net.Dialer{Timeout: timeout}).DialContext(t.Context(), "tcp4", listener.Addr().String())
	})
	if err == nil {
		c.server, err = listener.Accept()
	}
	return c, err
}

func connectHosts(t testing.TB, client, server *Host) connection {
	t.Helper()
	c, err := dialHost(t, client, server, time.Minute)
	require.NoError(t, err)
	return c
}

// measureDownloads sends size bytes to every client concurrently and returns the elapsed time.
func measureDownloads(t testing.TB, size int64, connections ...connection) time.Duration {
	t.Helper()
	data := make([]byte, size)
	start := time.Now()
	var group errgroup.Group
	for _, c := range connections {
		group.Go(func() error { _, err := c.server.Write(data); return err })
		group.Go(func() error { _, err := io.CopyN(io.Discard, c.client, size); return err })
	}
	require.NoError(t, group.Wait())
	return time.Since(start)
}

func requireReadResult(t *testing.T, receiver net.Conn, isDeliveryExpected bool) {
	t.Helper()
	timeout, expected := dropTimeout, os.ErrDeadlineExceeded
	if isDeliveryExpected {
		timeout, expected = time.Minute, nil
	}
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(timeout)))
	_, err := receiver.Read(make([]byte, 1))
	require.ErrorIs(t, err, expected)
}

// openDatagramPath returns a UDP socket on source that sends to address, and one on destination that receives there.
func openDatagramPath(t testing.TB, source, destination *Host, address netip.Addr) (sender, receiver *net.UDPConn) {
	t.Helper()
	target := &net.UDPAddr{IP: address.AsSlice()}
	receiver, err := openSocket(t, destination, func() (*net.UDPConn, error) {
		if address.IsMulticast() {
			return net.ListenMulticastUDP("udp4", nil, target)
		}
		return net.ListenUDP("udp4", target)
	})
	require.NoError(t, err)
	target.Port = int(netip.MustParseAddrPort(receiver.LocalAddr().String()).Port())
	sender, err = openSocket(t, source, func() (*net.UDPConn, error) { return net.DialUDP("udp4", nil, target) })
	require.NoError(t, err)
	return sender, receiver
}

func requireDelivery(t *testing.T, source, destination *Host, address netip.Addr, isExpected bool) {
	t.Helper()
	sender, receiver := openDatagramPath(t, source, destination, address)
	_, err := sender.Write([]byte{1})
	require.NoError(t, err)
	requireReadResult(t, receiver, isExpected)
}

func TestHostsShareOneCountedUplink(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	server := addHost(t, network.DataCenter())
	down := Conditions{BitsPerSecond: 8e6, Delay: 5 * time.Millisecond, Loss: 0.02}
	site := addSite(t, network, UplinkConfig{Down: down, MTU: 1000}, LANConfig{})

	elapsed := measureDownloads(t, 500_000, connectHosts(t, addHost(t, site), server), connectHosts(t, addHost(t, site), server))

	actual := site.Uplink().Traffic()
	require.GreaterOrEqual(t, elapsed, time.Second)
	require.EqualValues(t, 1_000_000, actual.Down.PayloadBytes)
	require.Positive(t, actual.Down.LostPackets)
	require.Greater(t, actual.Down.IPBytes, actual.Down.PayloadBytes+40*actual.Down.Packets)
	require.LessOrEqual(t, actual.Down.IPBytes, 1000*actual.Down.Packets)
	require.Positive(t, actual.Up.IPBytes)
	require.Zero(t, actual.Up.PayloadBytes)
}

func TestLANRate(t *testing.T) {
	t.Parallel()
	for _, isShared := range []bool{false, true} {
		t.Run(fmt.Sprintf("shared=%t", isShared), func(t *testing.T) {
			t.Parallel()
			config := LANConfig{Conditions: Conditions{BitsPerSecond: 16e6}, IsShared: isShared, MTU: 1500}
			site := addSite(t, newTestNetwork(t), UplinkConfig{}, config)
			// On a switch, only transfers to the same host compete.
			firstClient := addHost(t, site)
			secondClient := firstClient
			if isShared {
				secondClient = addHost(t, site)
			}
			elapsed := measureDownloads(t, 1e6, connectHosts(t, firstClient, addHost(t, site)), connectHosts(t, secondClient, addHost(t, site)))
			require.GreaterOrEqual(t, elapsed, time.Second)
			require.Zero(t, site.Uplink().Traffic())
		})
	}
}

func TestSitesAreIsolated(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	site := addSite(t, network, UplinkConfig{}, LANConfig{})
	robot, neighbor := addHost(t, site), addHost(t, site)
	remote := addHost(t, addSite(t, network, UplinkConfig{}, LANConfig{}))
	group := netip.MustParseAddr("224.0.0.251")

	requireDelivery(t, robot, neighbor, group, true)
	requireDelivery(t, robot, remote, group, false)
	requireDelivery(t, robot, remote, remote.Address(), false)
	_, err := dialHost(t, addHost(t, network.DataCenter()), robot, dropTimeout)
	require.ErrorContains(t, err, "timeout")

	var interfaces []net.Interface
	require.NoError(t, robot.Run(func() (err error) { interfaces, err = net.Interfaces(); return err }))
	for _, actual := range interfaces {
		if actual.Flags&net.FlagUp != 0 {
			require.Contains(t, []string{"lo", DeviceName}, actual.Name)
		}
	}
}

func TestPartitionsAndOutages(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	site := addSite(t, network, UplinkConfig{}, LANConfig{})
	robot, neighbor, server := addHost(t, site), addHost(t, site), addHost(t, network.DataCenter())
	paths := map[*Host]*datagramExchange{neighbor: openExchange(t, robot, neighbor), server: openExchange(t, robot, server)}
	requireReachability := func(other *Host, isOutboundExpected, isInboundExpected bool) {
		t.Helper()
		path := paths[other]
		path.requireOutbound(t, isOutboundExpected)
		path.requireInbound(t, isInboundExpected)
	}

	network.SetPartitioned([]*Host{robot}, []*Host{neighbor}, true)
	network.SetBlocked([]*Host{server}, []*Host{robot}, true)
	requireReachability(neighbor, false, false)
	requireReachability(server, true, false)
	network.HealPartitions()

	site.Uplink().SetOutage(true)
	requireReachability(neighbor, true, true)
	requireReachability(server, false, false)
	site.Uplink().SetOutage(false)
	requireReachability(server, true, true)

	robot.SetConnected(false)
	requireReachability(neighbor, false, false)
}

func TestDropConnectionsAffectsOnlyOpenConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	site := addSite(t, network, UplinkConfig{}, LANConfig{})
	robot, server := addHost(t, site), addHost(t, network.DataCenter())
	dropped := connectHosts(t, robot, server)

	site.Uplink().DropConnections()

	_, err := dropped.server.Write([]byte{1})
	require.NoError(t, err)
	requireReadResult(t, dropped.client, false)
	measureDownloads(t, 1000, connectHosts(t, robot, server))
}
