package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type writeCounter struct {
	net.Conn
	count atomic.Int64
}

func (c *writeCounter) Write(data []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(data)
}

// Without that write, deferringReader would delay a credit instead.
func TestEachLargeReadOfResponseWritesWindowUpdate(t *testing.T) {
	t.Parallel()
	const readCount = 8
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(make([]byte, (readCount+1)*windowUpdateThreshold))
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()

	var socket writeCounter
	server.Client().Transport.(*http.Transport).DialContext = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		socket.Conn, err = new(net.Dialer).DialContext(ctx, network, address)
		return &socket, err
	}
	response, err := server.Client().Get(server.URL)
	require.NoError(t, err)
	defer response.Body.Close()

	for range readCount {
		previousCount := socket.count.Load()
		_, err := io.ReadFull(response.Body, make([]byte, windowUpdateThreshold))
		require.NoError(t, err)
		require.Greater(t, socket.count.Load(), previousCount)
	}
}
