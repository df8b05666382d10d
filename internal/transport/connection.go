package transport

import (
	"context"
	"net"
	"net/http"
	"sync"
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

// connectionTracker maps each open net.Conn to the context.CancelFunc of its lifetime.
type connectionTracker struct{ cancels sync.Map }

func (t *connectionTracker) startLifetime(ctx context.Context, connection net.Conn) context.Context {
	lifetime, cancel := context.WithCancel(context.Background())
	t.cancels.Store(connection, cancel)
	return WithConnectionLifetime(ctx, lifetime)
}

func (t *connectionTracker) observeState(connection net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	if cancel, found := t.cancels.LoadAndDelete(connection); found {
		cancel.(context.CancelFunc)()
	}
}
