package standby

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	balanceInterval = 5 * time.Second
	// A node gets sessions once it has served for minServingTime, so that one in a crash loop gets none. That ends at
	// maxServingTime, because each move costs a site about 10 KB, and a lasting imbalance may be the operator's choice.
	minServingTime, maxServingTime = 15 * time.Second, 30 * time.Minute
	// moveShare of a node's excess moves in each balanceInterval, so 90% of it has moved after two minutes.
	moveShare = 0.1
	// balancedShare of the mean is enough for a node.
	balancedShare = 0.9
)

var (
	getSessionCount = protocol.NewRoute[protocol.Empty, int64]("standby/sessions", protocol.ScopeNode)
	// getEdgeSessionCount is absent from release 4.
	getEdgeSessionCount = protocol.NewRoute[protocol.Empty, int64]("standby/edge-sessions", protocol.ScopeEdge)
)

// balancer moves this node's excess sessions to nodes that have returned or were added.
type balancer struct {
	sessionCount atomic.Int64
	// moves passes the endpoint of a destination to one stream that accepts a move.
	moves chan string
	// servingTimes has, by endpoint, the time since which a node has served without a known failure. It lacks the
	// nodes that do not serve. Only runBalanceLoop uses it.
	servingTimes map[string]time.Time
}

func newBalancer() balancer {
	return balancer{moves: make(chan string), servingTimes: map[string]time.Time{}}
}

// runBalanceLoop compares this node with those of its role. Core nodes without zones are not compared, because a failure
// displaces only one node's sessions. Edges always are, because they are added to take sessions.
func (s *Service) runBalanceLoop(ctx context.Context) {
	for notify.Sleep(ctx, balanceInterval) == nil {
		nodes := *s.nodes.Load()
		self, _ := metadata.FindNode(nodes, s.config.NodeName)
		var counts map[string]int64
		switch {
		case self.Role == protocol.RoleEdge:
			counts = querySessionCounts(ctx, getEdgeSessionCount, s.config.EdgeTransport, nodes.ListEdgeNodes())
		case self.Zone != "":
			counts = querySessionCounts(ctx, getSessionCount, s.config.Transport, nodes.ListCoreNodes().ListActiveNodes())
		}
		destinations := s.balancer.listDestinations(counts, s.failures.getFailureTime, time.Now())
		for _, endpoint := range planMoves(s.balancer.sessionCount.Load(), counts, destinations) {
			select {
			case s.balancer.moves <- endpoint:
			default: // No further leader is idle.
			}
		}
	}
}

// querySessionCounts returns the counts of the nodes that serve, by endpoint.
func querySessionCounts(ctx context.Context, route protocol.Route[protocol.Empty, int64], pool http.RoundTripper, nodes metadata.Topology) map[string]int64 {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	counts := map[string]int64{}
	var mutex sync.Mutex
	var queries sync.WaitGroup
	for _, node := range nodes {
		queries.Go(func() {
			if count, err := route.Invoke(ctx, transport.RequirePeer(pool, node.Name), node.Endpoint, protocol.Empty{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				counts[node.Endpoint] = count
			}
		})
	}
	queries.Wait()
	return counts
}

// listDestinations updates b.servingTimes, and returns the endpoints among counts that may get sessions now.
func (b *balancer) listDestinations(counts map[string]int64, getFailureTime func(string) time.Time, now time.Time) (destinations []string) {
	maps.DeleteFunc(b.servingTimes, func(endpoint string, servingTime time.Time) bool {
		_, isServing := counts[endpoint]
		return !isServing || getFailureTime(endpoint).After(servingTime)
	})
	for _, endpoint := range slices.Sorted(maps.Keys(counts)) {
		if _, isKnown := b.servingTimes[endpoint]; !isKnown {
			b.servingTimes[endpoint] = now
		}
		if age := now.Sub(b.servingTimes[endpoint]); age >= minServingTime && age < maxServingTime {
			destinations = append(destinations, endpoint)
		}
	}
	return destinations
}

// planMoves returns one of destinations for each session that a node with ownCount sessions gives up in this interval.
func planMoves(ownCount int64, counts map[string]int64, destinations []string) (moves []string) {
	var totalCount int64
	for _, count := range counts {
		totalCount += count
	}
	mean := float64(totalCount) / float64(max(len(counts), 1))
	excess := float64(ownCount) - mean
	if excess < 1 || len(destinations) == 0 {
		return nil
	}

	counts = maps.Clone(counts)
	for range int(math.Ceil(moveShare * excess)) {
		destination := slices.MinFunc(destinations, func(left, right string) int { return int(counts[left] - counts[right]) })
		if float64(counts[destination]+1) > mean || float64(counts[destination]) >= balancedShare*mean {
			break
		}
		moves = append(moves, destination)
		counts[destination]++
	}
	return moves
}
