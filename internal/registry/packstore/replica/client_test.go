package replica

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/transport"
)

const sendBufferSize = 256 << 10

// congestedConnection sends sendBufferSize bytes. Further writes set isFull, and wait for done.
type congestedConnection struct {
	net.Conn
	sentBytes int
	isFull    *atomic.Bool
	done      <-chan struct{}
}

func (c *congestedConnection) Write(data []byte) (int, error) {
	if c.sentBytes += len(data); c.sentBytes > sendBufferSize {
		c.isFull.Store(true)
		<-c.done
	}
	return c.Conn.Write(data)
}

func TestPingDoesNotWaitBehindAPack(t *testing.T) {
	t.Parallel()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) }))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	var isFull, isAnswered atomic.Bool
	ctx := t.Context()
	pool := &transport.PeerPool{IsBulk: IsTransferRequest, NewTransport: func() *http.Transport {
		created := server.Client().Transport.(*http.Transport).Clone()
		created.DialContext = func(dialContext context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(dialContext, network, address)
			return &congestedConnection{Conn: connection, isFull: &isFull, done: ctx.Done()}, err
		}
		return created
	}}
	// The detector sends no pings, so the result does not depend on pingTimeout.
	client := &Client{failureDetector: newFailureDetector(ctx, func(context.Context) error { return nil }), transport: pool, endpoint: server.URL}

	go func() { _ = client.WriteFile(ctx, WriteRequest{}, bytes.NewReader(make([]byte, 2*sendBufferSize))) }()
	testenv.WaitUntil(t, isFull.Load)
	go func() { isAnswered.Store(client.sendPing(ctx) == nil) }()
	testenv.WaitUntil(t, isAnswered.Load)
}
