package standby

import (
	"context"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

func createNodes(nodeCount int) (nodes metadata.Topology) {
	for index := range nodeCount {
		nodes = append(nodes, metadata.Node{Name: strconv.Itoa(index), Endpoint: strconv.Itoa(index)})
	}
	return nodes
}

func TestStandbyCountFollowsTheToleratedFailures(t *testing.T) {
	t.Parallel()
	service := &Service{config: Config{NodeName: "0"}}
	for nodeCount, expected := range map[int]int{1: 1, 3: 1, 4: 1, 5: 2, 9: 2} {
		nodes := createNodes(nodeCount)
		service.nodes.Store(&nodes)
		require.Equal(t, placement{standbyCount: expected}, service.getPlacement())
		nodes[0].Zone = "a"
		require.Equal(t, placement{zone: "a", standbyCount: expected}, service.getPlacement())
	}
}

func TestOnlyNodeWithMajorityConfirmsFailure(t *testing.T) {
	t.Parallel()
	for answeringCount, expected := range map[int]bool{1: false, 2: false, 3: true} {
		log, nodes, pingTime := newFailureLog(), createNodes(5), time.Now()
		for index, node := range nodes {
			log.recordAnswer(node.Endpoint, pingTime.Add(-time.Millisecond))
			if index < answeringCount {
				log.recordAnswer(node.Endpoint, pingTime.Add(time.Millisecond))
			}
		}
		require.True(t, log.recordFailure("4", pingTime, nodes))
		require.False(t, log.recordFailure("4", pingTime, nodes))
		alerts, _ := log.listAlerts(0)
		require.Equal(t, []protocol.NodeAlert{{Endpoint: "4", IsConfirmed: expected}}, alerts)
	}
}

func TestSessionsReturnSlowlyAndStop(t *testing.T) {
	t.Parallel()
	counts, state, startTime := map[string]int64{"a": 1000, "b": 1000, "c": 1000}, newBalancer(), time.Now()
	runInterval := func(now time.Time) (moveCount int) {
		observed := maps.Clone(counts)
		destinations := state.listDestinations(observed, func(string) time.Time { return time.Time{} }, now)
		for source, ownCount := range observed {
			for _, destination := range planMoves(ownCount, observed, destinations) {
				counts[source]--
				counts[destination]++
				moveCount++
			}
		}
		return moveCount
	}
	runInterval(startTime.Add(-time.Hour))
	counts["d"], counts["e"] = 0, 0

	var moveCounts []int
	for elapsed := time.Duration(0); elapsed < 3*time.Minute; elapsed += balanceInterval {
		moveCounts = append(moveCounts, runInterval(startTime.Add(elapsed)))
	}
	require.Zero(t, slices.Max(moveCounts[:minServingTime/balanceInterval]))
	require.LessOrEqual(t, slices.Max(moveCounts), 120)
	require.Zero(t, moveCounts[len(moveCounts)-1])
	for _, count := range counts {
		require.InDelta(t, 600, count, 60)
	}

	counts["a"], counts["d"] = 1200, 0
	require.Zero(t, runInterval(startTime.Add(maxServingTime)))
	require.Empty(t, planMoves(1, map[string]int64{"a": 1, "b": 0, "c": 0}, []string{"b", "c"}))
}

// countSiteConnections returns how many connections an edge with a zone and sessionCount sessions asks for, beside five core nodes.
func countSiteConnections(sessionCount int64) int {
	service, nodes := &Service{config: Config{NodeName: "5"}}, createNodes(8)
	for index, zone := range []string{"a", "a", "b", "b", "c", "a", "b", "c"} {
		if nodes[index].Zone = zone; index >= 5 {
			nodes[index].Role = protocol.RoleEdge
		}
	}
	service.nodes.Store(&nodes)
	service.balancer.sessionCount.Store(sessionCount)
	header := http.Header{}
	service.describeNode(header, &http.Request{})
	standbyCount, _ := strconv.Atoi(header.Get(protocol.StandbyCountHeader)) // It is absent for one.
	return 1 + max(standbyCount, 1)
}

func TestSiteBehindEdgesWithZonesKeepsAConnectionWithoutTwoEdges(t *testing.T) {
	t.Parallel()
	require.Equal(t, 3, countSiteConnections(transport.GetClientLimit()/connectionsPerSession-1))
}

func TestKnownIssueSiteOfABusyEdgeCanLoseAllConnectionsWithTwoEdges(t *testing.T) {
	t.Parallel()
	connectionCount := countSiteConnections(transport.GetClientLimit() / 4)
	testenv.ExpectFailure(t, connectionCount > 2, "connections of a site:", connectionCount)
}

// sessionCounts answers getSessionCount for each host.
type sessionCounts map[string]int64

func (c sessionCounts) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	getSessionCount.NewHandler(func(context.Context, protocol.Empty) (int64, error) { return c[request.URL.Host], nil }).ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// offersMove reports whether a node with many sessions offers one to an idle node of the same role.
func offersMove(t *testing.T, role protocol.NodeRole) (hasOffered bool) {
	synctest.Test(t, func(t *testing.T) {
		nodes := createNodes(2)
		for index := range nodes {
			nodes[index].Zone, nodes[index].Role, nodes[index].Endpoint = "a", role, "https://node"+nodes[index].Name+".invalid"
		}
		counts := sessionCounts{"node0.invalid": 100}
		service := &Service{config: Config{NodeName: "0", Transport: counts, EdgeTransport: counts}, failures: newFailureLog(), balancer: newBalancer()}
		service.nodes.Store(&nodes)
		service.balancer.sessionCount.Store(100)
		go service.runBalanceLoop(t.Context())
		select {
		case <-service.balancer.moves:
			hasOffered = true
		case <-time.After(maxServingTime):
		}
	})
	return hasOffered
}

func TestIdleSitesMoveToAReturnedNodeOfTheSameRole(t *testing.T) {
	t.Parallel()
	require.True(t, offersMove(t, protocol.RoleCore))
	require.True(t, offersMove(t, protocol.RoleEdge))
}
