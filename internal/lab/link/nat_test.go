package link

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// datagramExchange is a pair of sockets whose first datagram has arrived, so that a NAT between them has a mapping.
type datagramExchange struct {
	client, server *net.UDPConn
	// clientAddress is the source of the latest datagram that learnAddress has read.
	clientAddress netip.AddrPort
}

func openExchange(t *testing.T, client, server *Host) *datagramExchange {
	t.Helper()
	exchange := &datagramExchange{}
	exchange.client, exchange.server = openDatagramPath(t, client, server, server.Address())
	exchange.learnAddress(t)
	return exchange
}

func (e *datagramExchange) learnAddress(t *testing.T) {
	t.Helper()
	_, err := e.client.Write([]byte{1})
	require.NoError(t, err)
	require.NoError(t, e.server.SetReadDeadline(time.Now().Add(time.Minute)))
	_, e.clientAddress, err = e.server.ReadFromUDPAddrPort(make([]byte, 1))
	require.NoError(t, err)
}

func (e *datagramExchange) requireOutbound(t *testing.T, isExpected bool) {
	t.Helper()
	_, err := e.client.Write([]byte{1})
	require.NoError(t, err)
	requireReadResult(t, e.server, isExpected)
}

func (e *datagramExchange) requireInbound(t *testing.T, isExpected bool) {
	t.Helper()
	_, err := e.server.WriteToUDPAddrPort(make([]byte, DatagramOverhead+100), e.clientAddress)
	require.NoError(t, err)
	requireReadResult(t, e.client, isExpected)
}

func TestUplinkTranslatesAndCountsDatagrams(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	site := addSite(t, network, UplinkConfig{}, LANConfig{})
	robot, server := addHost(t, site), addHost(t, network.DataCenter())
	requireDelivery(t, server, robot, robot.Address(), false)

	exchange := openExchange(t, robot, server)
	exchange.requireInbound(t, true)
	require.EqualValues(t, 100, site.Uplink().Traffic().Down.PayloadBytes)
	require.Same(t, server, site.Uplink().LastSender())

	previousAddress := exchange.clientAddress
	site.Uplink().DropConnections()
	exchange.requireInbound(t, false)
	exchange.learnAddress(t)
	require.NotEqual(t, previousAddress, exchange.clientAddress)
	exchange.requireInbound(t, true)

	site.Uplink().SetUDPBlocked(true)
	exchange.requireInbound(t, false)
	exchange.requireOutbound(t, false)
	actual := site.Uplink().Traffic().Down
	require.EqualValues(t, 200, actual.PayloadBytes)
	require.Equal(t, actual.IPBytes, actual.DatagramBytes)
}
