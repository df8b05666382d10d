package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// alertNode is a node that states a placement, and sends the alerts that a test passes to it.
type alertNode struct {
	*relay
	endpoint     string
	alerts       chan protocol.NodeAlert
	watcherCount atomic.Int32
}

// startAlertNodes returns one node for each letter of zones, where "-" is none, and a client that tries them in that order.
func startAlertNodes(t *testing.T, zones string, standbyCount int) (*Client, []*alertNode) {
	var nodesByHost sync.Map
	server := startServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, _ := nodesByHost.Load(request.Host)
		handler.(http.Handler).ServeHTTP(writer, request)
	}), "127.0.0.1:0")

	var nodes []*alertNode
	var endpoints []string
	for _, zone := range zones {
		node := newAlertNode(t, server)
		routes := http.NewServeMux()
		routes.Handle(protocol.OpenSession.Pattern(), protocol.NewRawHandler(serveIdleSession))
		routes.Handle(protocol.WatchNodes.Pattern(), protocol.WatchNodes.NewStreamHandler(node.sendAlerts))
		nodesByHost.Store(node.address, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if zone != '-' {
				writer.Header().Set(protocol.ZoneHeader, string(zone))
			}
			writer.Header().Set(protocol.StandbyCountHeader, strconv.Itoa(standbyCount))
			routes.ServeHTTP(writer, request)
		}))
		nodes, endpoints = append(nodes, node), append(endpoints, node.endpoint)
	}
	return newTestClient(t, server, endpoints...), nodes
}

func newAlertNode(t *testing.T, server *httptest.Server) *alertNode {
	started := startRelay(t, server.Listener.Addr().String())
	return &alertNode{relay: started, endpoint: "https://" + started.address, alerts: make(chan protocol.NodeAlert)}
}

func (n *alertNode) sendAlerts(ctx context.Context, _ protocol.WatchNodesRequest, output *protocol.ResponseStream) error {
	n.watcherCount.Add(1)
	defer n.watcherCount.Add(-1)
	for err := output.Flush(); ; {
		if err != nil {
			return err
		}
		select {
		case alert := <-n.alerts:
			err = output.SendFrame(alert)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// openIdleSession returns a session with its node. It waits for standbyCount standby connections that satisfy isExpected.
func openIdleSession(t *testing.T, client *Client, nodes []*alertNode, standbyCount int, isExpected func(primaryIndex, standbyIndex int) bool) (
	session *Session, primary *alertNode, standbys []*alertNode,
) {
	session, err := client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	t.Cleanup(session.Close)
	primaryIndex := slices.IndexFunc(nodes, func(node *alertNode) bool { return node.endpoint == session.connection.baseURL })
	testenv.WaitUntil(t, func() bool {
		standbys = nil
		for index, node := range nodes {
			if index != primaryIndex && node.watcherCount.Load() > 0 {
				if !isExpected(primaryIndex, index) {
					return false
				}
				standbys = append(standbys, node)
			}
		}
		return len(standbys) == standbyCount && int(nodes[primaryIndex].watcherCount.Load()) == standbyCount && session.connection.callCount.Load() == 0
	})
	return session, nodes[primaryIndex], standbys
}

func acceptAnyNode(int, int) bool { return true }

// sendUntilSessionEnds repeats alert, because a session ignores it while it tests its connection.
func sendUntilSessionEnds(t *testing.T, session *Session, sender *alertNode, alert protocol.NodeAlert) (cause error) {
	testenv.WaitUntil(t, func() bool {
		select {
		case sender.alerts <- alert:
		default:
		}
		return !session.connection.isOpen()
	})
	return context.Cause(session.connection.lifetime)
}

func TestStandbyConnectionIsInAnotherZone(t *testing.T) {
	t.Parallel()
	const zones = "aaab"
	client, nodes := startAlertNodes(t, zones, 1)
	openIdleSession(t, client, nodes, 1, func(primaryIndex, standbyIndex int) bool { return zones[primaryIndex] != zones[standbyIndex] })
}

func TestStandbyConnectionStaysInTheOnlyConfiguredZone(t *testing.T) {
	t.Parallel()
	client, nodes := startAlertNodes(t, "aa", 1)
	openIdleSession(t, client, nodes, 1, acceptAnyNode)
}

func TestSessionLearnsOfTwoNodesThatFailTogether(t *testing.T) {
	t.Parallel()
	client, nodes := startAlertNodes(t, "-----", 2)
	session, primary, standbys := openIdleSession(t, client, nodes, 2, acceptAnyNode)
	primary.droppedCount.Store(1 << 20)
	standbys[0].droppedCount.Store(1 << 20)
	require.ErrorIs(t, sendUntilSessionEnds(t, session, standbys[1], protocol.NodeAlert{Endpoint: primary.endpoint}), errNoResponse)
}

func TestConfirmedAlertMovesSessionToStandbyConnectionOnce(t *testing.T) {
	t.Parallel()
	client, nodes := startAlertNodes(t, "abc", 1)
	session, primary, standbys := openIdleSession(t, client, nodes, 1, acceptAnyNode)
	connectionCount := standbys[0].connectionCount.Load()
	require.ErrorIs(t, sendUntilSessionEnds(t, session, standbys[0], protocol.NodeAlert{Endpoint: primary.endpoint, IsConfirmed: true}), errNodeFailed)

	next, err := client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer next.Close()
	require.True(t, next.connection.isPromoted.Load())
	require.Equal(t, connectionCount, standbys[0].connectionCount.Load())
	require.False(t, client.canSwitch(switchAfterFailure), "a link that fails repeatedly must not move the session each time")
}

func TestSessionMovesToReturnedNode(t *testing.T) {
	t.Parallel()
	client, nodes := startAlertNodes(t, "abc", 1)
	session, primary, standbys := openIdleSession(t, client, nodes, 1, acceptAnyNode)
	returned := nodes[slices.IndexFunc(nodes, func(node *alertNode) bool { return node != primary && node != standbys[0] })]
	require.ErrorIs(t, sendUntilSessionEnds(t, session, primary, protocol.NodeAlert{MoveEndpoint: returned.endpoint}), errSessionMoved)

	next, err := client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer next.Close()
	require.Equal(t, returned.endpoint, next.connection.baseURL)
}
