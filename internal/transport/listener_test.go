package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenerLimitsConnections(t *testing.T) {
	t.Parallel()
	const limit = 8
	tcpListener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	listener := newSocketListener(tcpListener, limit)
	acceptSocket := func() *Socket {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		defer client.Close()
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _ = accepted.Close() })
		return accepted.(*Socket)
	}
	first := acceptSocket()
	for range limit - 2 {
		require.False(t, acceptSocket().IsOverLimit)
	}
	last := acceptSocket()
	require.True(t, last.IsOverLimit)

	require.NoError(t, first.Close())
	require.NoError(t, last.Close())
	require.Error(t, last.Close(), "a second Close must not release another slot")
	require.False(t, acceptSocket().IsOverLimit)
	require.True(t, acceptSocket().IsOverLimit)

	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}
