package login

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"
)

// droppableConnection discards its writes while isDropped, as a NAT does that has lost its state.
type droppableConnection struct {
	net.Conn
	isDropped atomic.Bool
}

func (c *droppableConnection) Write(data []byte) (int, error) {
	if c.isDropped.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestDroppedConnectionToAnIssuerIsReplaced(t *testing.T) {
	t.Parallel()
	const issuerURL = "http://127.0.0.1"
	synctest.Test(t, func(t *testing.T) {
		protocols := &http.Protocols{}
		protocols.SetUnencryptedHTTP2(true)
		listener := bufconn.Listen(1 << 16)
		server := &http.Server{Protocols: protocols, ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(writer, `{"keys": []}`)
		})}
		go func() { _ = server.Serve(listener) }() // The requests report a failure.
		defer server.Close()

		var latest atomic.Pointer[droppableConnection]
		issuers := newIssuerSet()
		issuers.transport.Protocols = protocols
		issuers.transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) {
			connection, err := listener.DialContext(ctx)
			latest.Store(&droppableConnection{Conn: connection})
			return latest.Load(), err
		}
		fetchKeys := func() error {
			_, err := issuers.getIssuer(issuerURL).fetchKeySet(t.Context(), issuerURL)
			return err
		}

		require.NoError(t, fetchKeys())
		latest.Load().isDropped.Store(true)
		require.Error(t, fetchKeys())
		for range 4 { // Further logins keep the connection from becoming idle.
			_ = fetchKeys()
		}
		require.NoError(t, fetchKeys())
	})
}
