package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"time"
)

type connectionLifetimeKey struct{}

// GetConnectionLifetime returns a context that ends when the connection of a request closes. It is the same
// value for all requests of that connection. It is found only on a server of NewServer.
func GetConnectionLifetime(ctx context.Context) (lifetime context.Context, found bool) {
	lifetime, found = ctx.Value(connectionLifetimeKey{}).(context.Context)
	return lifetime, found
}

// WithConnectionLifetime replaces the result of GetConnectionLifetime, for a request that a proxy has forwarded.
func WithConnectionLifetime(ctx, lifetime context.Context) context.Context {
	return context.WithValue(ctx, connectionLifetimeKey{}, lifetime)
}

// http1IdleTimeout is how long an HTTP/1.1 connection, which has no pings, may wait for its next request.
// http.Server.IdleTimeout would also close the idle HTTP/2 connections of sites.
const http1IdleTimeout = ServerPingInterval

type trackedConnection struct {
	endLifetime context.CancelFunc
	// idleTimer is nil unless this is an idle HTTP/1.1 connection. Only the goroutine that serves the connection uses it.
	idleTimer *time.Timer
}

// connectionTracker maps each open net.Conn to its *trackedConnection.
type connectionTracker struct{ connections sync.Map }

func (t *connectionTracker) startLifetime(ctx context.Context, connection net.Conn) context.Context {
	lifetime, cancel := context.WithCancel(context.Background())
	t.connections.Store(connection, &trackedConnection{endLifetime: cancel})
	return WithConnectionLifetime(ctx, lifetime)
}

func (t *connectionTracker) observeState(connection net.Conn, state http.ConnState) {
	value, found := t.connections.Load(connection)
	if !found {
		return
	}
	tracked := value.(*trackedConnection)
	if tracked.idleTimer != nil {
		tracked.idleTimer.Stop()
		tracked.idleTimer = nil
	}

	switch {
	case state == http.StateClosed, state == http.StateHijacked:
		t.connections.Delete(connection)
		tracked.endLifetime()
	case state == http.StateIdle && !isHTTP2(connection):
		tracked.idleTimer = time.AfterFunc(http1IdleTimeout, func() { _ = connection.Close() }) // The server's read reports it.
	}
}

func isHTTP2(connection net.Conn) bool {
	tlsConnection, isTLS := connection.(*tls.Conn)
	return isTLS && tlsConnection.ConnectionState().NegotiatedProtocol == "h2"
}

// limitHTTP1Connections ends the connection of an HTTP/1.1 client that disappears during a request, and keeps none that is over
// the listener's limit.
func limitHTTP1Connections(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket := GetSocket(request.Context()); socket != nil && request.ProtoMajor == 1 {
			_ = socket.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: MaxHeartbeatInterval}) // It fails only on a closed socket.
			if socket.IsOverLimit {
				writer.Header().Set("Connection", "close")
			}
		}
		next.ServeHTTP(writer, request)
	})
}
