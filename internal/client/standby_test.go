package client

import (
	"context"
	"net/http"
	"sync"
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

func TestStandbyIsSelectedOnceTheBalancerHasASecondNode(t *testing.T) {
	t.Parallel()
	var connectionCount atomic.Int32
	var nodesByAddress sync.Map
	var isWatched atomic.Bool
	routes := http.NewServeMux()
	routes.Handle(protocol.OpenSession.Pattern(), protocol.NewRawHandler(serveIdleSession))
	routes.HandleFunc(protocol.WatchNodes.Pattern(), func(writer http.ResponseWriter, request *http.Request) {
		if writer.Header().Get(protocol.BalancedNodeHeader) == "returned" {
			isWatched.Store(true)
		}
		if http.NewResponseController(writer).Flush() == nil {
			<-request.Context().Done()
		}
	})
	client := startClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		node, isKnown := nodesByAddress.LoadOrStore(request.RemoteAddr, "remaining")
		if !isKnown && connectionCount.Add(1) > 1+maxCandidateCount {
			node = "returned"
			nodesByAddress.Store(request.RemoteAddr, node)
		}
		writer.Header().Set(protocol.BalancedNodeHeader, node.(string))
		routes.ServeHTTP(writer, request)
	}))

	session, err := client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	require.Eventually(t, isWatched.Load, 2*minStandbyRetryDelay, 5*time.Millisecond)
}

func TestStandbyInTheZoneOfItsSessionIsSelectedAgain(t *testing.T) {
	t.Parallel()
	client, _ := startAlertNodes(t, "aa", 1)
	primary, err := client.getConnection(t.Context())
	require.NoError(t, err)
	set := &standbySet{client: client, primary: primary}
	require.ErrorIs(t, set.watchNodes(t.Context(), 0, time.Millisecond), errSameZone)
	require.True(t, primary.isOpen())
}
