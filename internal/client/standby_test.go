package client

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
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

// startBalancedSet returns an empty set behind a load balancer, and the number of connections after that of its primary.
// Those whose number, from 1, is in secondNodeConnections reach a second node, which ends each protocol.WatchNodes stream at once.
func startBalancedSet(t *testing.T, secondNodeConnections ...int32) (*standbySet, *atomic.Int32) {
	var connectionCount atomic.Int32
	connectionCount.Store(-1)
	var mutex sync.Mutex
	numbersByAddress := map[string]int32{}
	client := startClient(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != protocol.WatchNodes.Path {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		if _, isKnown := numbersByAddress[request.RemoteAddr]; !isKnown {
			numbersByAddress[request.RemoteAddr] = connectionCount.Add(1)
		}
		node := "first"
		if slices.Contains(secondNodeConnections, numbersByAddress[request.RemoteAddr]) {
			node = "second"
		}
		writer.Header().Set(protocol.BalancedNodeHeader, node)
	}))

	primary, err := client.getConnection(t.Context())
	require.NoError(t, err)
	_, err = primary.openAlerts(t.Context(), protocol.WatchNodesRequest{}) // The response names the node.
	require.NoError(t, err)
	return &standbySet{client: client, primary: primary}, &connectionCount
}

// keepMemberUntil runs keepMember until it returns, or connectionCount reaches maxCount.
func keepMemberUntil(t *testing.T, set *standbySet, connectionCount *atomic.Int32, maxCount int32) {
	var hasReturned atomic.Bool
	go func() {
		set.keepMember(t.Context(), 0)
		hasReturned.Store(true)
	}()
	require.Eventually(t, func() bool { return hasReturned.Load() || connectionCount.Load() >= maxCount }, 2*minStandbyRetryDelay, 5*time.Millisecond)
}

func TestStandbyIsSelectedAgainOnceTheSecondNodeOfABalancerReturns(t *testing.T) {
	t.Parallel()
	const returnNumber = 2 + maxCandidateCount
	previousSet, connectionCount := startBalancedSet(t, 1, returnNumber)
	link, err := previousSet.selectMember(t.Context(), 0)
	require.NoError(t, err)
	link.closeLink()

	keepMemberUntil(t, &standbySet{client: previousSet.client, primary: previousSet.primary}, connectionCount, returnNumber)
	require.GreaterOrEqual(t, connectionCount.Load(), int32(returnNumber))
}

func TestAddressThatAlwaysLeadsToOneNodeIsNotDialedAgain(t *testing.T) {
	t.Parallel()
	set, connectionCount := startBalancedSet(t)
	keepMemberUntil(t, set, connectionCount, maxCandidateCount+1)
	require.EqualValues(t, maxCandidateCount, connectionCount.Load())
}

func TestKnownIssueClientThatStartsWhileABalancerHasOneNodeGetsNoStandby(t *testing.T) {
	t.Parallel()
	const returnNumber = 1 + maxCandidateCount
	set, connectionCount := startBalancedSet(t, returnNumber)
	keepMemberUntil(t, set, connectionCount, returnNumber)
	testenv.ExpectFailure(t, connectionCount.Load() >= returnNumber, "the client has not dialed the returned node")
}

func TestStandbyInTheZoneOfItsSessionIsSelectedAgainOnlyAfterOneInAnotherZone(t *testing.T) {
	t.Parallel()
	client, _ := startAlertNodes(t, "aa", 1)
	primary, err := client.getConnection(t.Context())
	require.NoError(t, err)
	set := &standbySet{client: client, primary: primary}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.NotErrorIs(t, set.watchNodes(ctx, 0, time.Millisecond), errSameZone)

	client.standbyHistory.recordSelection(1, true)
	require.ErrorIs(t, set.watchNodes(t.Context(), 0, time.Millisecond), errSameZone)
	require.True(t, primary.isOpen())
}
