package transport

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/test/bufconn"
)

func TestServerClosesAnIdleHTTP1Connection(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		listener, server := bufconn.Listen(1<<16), NewServer(http.NotFoundHandler(), nil)
		go func() { _ = server.Serve(listener) }() // The request reports a failure.
		defer server.Close()
		connection, err := listener.DialContext(t.Context())
		require.NoError(t, err)
		defer connection.Close()

		for range 3 {
			time.Sleep(time.Second)
			_, err = io.WriteString(connection, "GET /readyz HTTP/1.1\r\nHost: registry\r\n\r\n")
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			time.Sleep(http1IdleTimeout - 2*time.Second)
		}

		time.Sleep(3 * time.Second)
		require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Second)))
		_, err = connection.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}

func TestHTTP1ConnectionHasKeepaliveAndEndsOverTheLimit(t *testing.T) {
	t.Parallel()
	tcpListener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	const limit = 8
	listener := newSocketListener(tcpListener, limit)
	for range limit - 1 {
		listener.slots <- struct{}{}
	}
	server := NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		assert.NoError(t, controlSocket(GetSocket(request.Context()).TCPConn, func(descriptor int) error {
			idleSeconds, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE)
			assert.Equal(t, MaxHeartbeatInterval, time.Duration(idleSeconds)*time.Second)
			return err
		}))
	}), nil)
	go func() { _ = server.Serve(listener) }() // The request reports a failure.
	defer server.Close()

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+listener.Addr().String(), nil)
	require.NoError(t, err)
	response, err := (&http.Transport{}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.True(t, response.Close)
}
