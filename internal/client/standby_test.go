package client

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// openSessionWithoutAlerts returns an idle session, and the relays of its two nodes by endpoint. A protocol.WatchNodes
// stream stays open if keepsStream returns true for its node's endpoint.
func openSessionWithoutAlerts(t *testing.T, keepsStream func(endpoint string) bool) (*Session, map[string]*relay) {
	routes := http.NewServeMux()
	routes.Handle(protocol.OpenSession.Pattern(), protocol.NewRawHandler(serveIdleSession))
	routes.HandleFunc(protocol.WatchNodes.Pattern(), func(writer http.ResponseWriter, request *http.Request) {
		if http.NewResponseController(writer).Flush() == nil && keepsStream("https://"+request.Host) {
			<-request.Context().Done()
		}
	})
	server := startServer(t, routes, "127.0.0.1:0")
	first, second := startRelay(t, server.Listener.Addr().String()), startRelay(t, server.Listener.Addr().String())

	session, err := newTestClient(t, server, "https://"+first.address, "https://"+second.address).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	return session, map[string]*relay{"https://" + first.address: first, "https://" + second.address: second}
}

func TestIdleSessionEndsIfItsNodeFailsBeforeTheStandbyConnection(t *testing.T) {
	t.Parallel()
	session, nodes := openSessionWithoutAlerts(t, func(string) bool { return true })
	nodes[session.connection.baseURL].droppedCount.Store(1 << 20)
	_, err := session.Receive()
	require.Error(t, err)
	require.ErrorIs(t, context.Cause(session.connection.lifetime), errNoResponse, "only the 80 s ping detected the failure")
}

func TestLostStandbyConnectionIsReplacedWithoutBackoff(t *testing.T) {
	t.Parallel()
	var primary atomic.Value
	var standbyCount atomic.Int32
	session, _ := openSessionWithoutAlerts(t, func(endpoint string) bool { return endpoint == primary.Load() || standbyCount.Add(1) > 1 })
	primary.Store(session.connection.baseURL)
	require.Eventually(t, func() bool { return standbyCount.Load() > 1 }, minStandbyRetryDelay, 5*time.Millisecond)
}
