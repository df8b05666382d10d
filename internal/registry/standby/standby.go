// Package standby tells idle sites that a node has failed, so that they need no frequent pings of their own, and
// moves some of them to a node that has returned.
package standby

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	nodeListInterval = 10 * time.Second
	// An edge with a zone asks for a second standby connection only until it has one session for each connectionsPerSession that it
	// accepts. For all sessions, that connection would take a third of the sites that the edges can hold without one zone.
	connectionsPerSession = 16
)

// Config holds the dependencies of a Service.
type Config struct {
	NodeName  string
	ListNodes func(context.Context) (metadata.Topology, error)
	// Transport carries requests to all nodes.
	Transport http.RoundTripper
	// EdgeTransport is set on an edge. It presents the certificate of that edge to the others.
	EdgeTransport http.RoundTripper
}

// Service serves protocol.WatchNodes. It is safe for concurrent use.
type Service struct {
	config Config
	// processID is the value of protocol.BalancedNodeHeader.
	processID string
	// nodes is the latest result of Config.ListNodes. It is never nil.
	nodes    atomic.Pointer[metadata.Topology]
	failures failureLog
	balancer balancer
	// heartbeatSockets maps the endpoint of each open stream of heartbeats to its *net.TCPConn.
	heartbeatSockets sync.Map
	// changed wakes the streams after a failure, and after a change of nodes.
	changed notify.Signal
}

// placement is what a leader needs to know to choose its standby connections.
type placement struct {
	zone         string
	standbyCount int
}

// NewService returns a Service, which pings the nodes until stop is called.
func NewService(config Config) (service *Service, stop func()) {
	service = &Service{config: config, processID: rand.Text(), failures: newFailureLog(), balancer: newBalancer()}
	service.nodes.Store(new(metadata.Topology))
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { service.monitorNodes(ctx, &group) })
	group.Go(func() { service.runBalanceLoop(ctx) })
	return service, func() { cancel(); group.Wait() }
}

// registerHeartbeats serves the route that tells other nodes a busy process from a paused one.
func registerHeartbeats(router *access.Router) {
	router.Handle(streamHeartbeats.Pattern(), streamHeartbeats.Scope, access.LimitAnonymousRequests(streamHeartbeats.NewStreamHandler(sendHeartbeats)))
}

// RegisterRoutes serves protocol.WatchNodes, heartbeats, and the route through which nodes compare their sessions.
func (s *Service) RegisterRoutes(router *access.Router) {
	registerHeartbeats(router)
	router.Handle(protocol.WatchNodes.Pattern(), protocol.WatchNodes.Scope, s.NewHandler())
	access.Register(router, getSessionCount, func(context.Context, protocol.Empty) (int64, error) { return s.balancer.sessionCount.Load(), nil })
}

// RegisterEdgeRoutes serves heartbeats, and the route through which edges compare their sessions. An edge gets none while checkReadiness fails.
func (s *Service) RegisterEdgeRoutes(router *access.Router, checkReadiness func() error) {
	registerHeartbeats(router)
	access.Register(router, getEdgeSessionCount, func(context.Context, protocol.Empty) (int64, error) {
		return s.balancer.sessionCount.Load(), checkReadiness()
	})
}

// NewHandler returns the handler of protocol.WatchNodes.
func (s *Service) NewHandler() http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		announced := s.describeNode(writer.Header(), request)
		protocol.WatchNodes.NewStreamHandler(func(ctx context.Context, request protocol.WatchNodesRequest, output *protocol.ResponseStream) error {
			_, sentCount := s.failures.listAlerts(0)
			if err := output.Flush(); err != nil {
				return err
			}
			return detach.Continue(ctx, func() error { return s.sendAlerts(ctx, request, announced, sentCount, output) })
		}).ServeHTTP(writer, request)
	})
}

// WrapSession counts the sessions of next, and adds the headers that describe this node.
func (s *Service) WrapSession(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.describeNode(writer.Header(), request)
		if !access.GetPrincipal(request.Context()).HasEdge() { // The edge chooses the core node of its sessions.
			s.balancer.sessionCount.Add(1)
			defer detach.CleanUp(request.Context(), func() { s.balancer.sessionCount.Add(-1) })
		}
		next.ServeHTTP(writer, request)
	})
}

// describeNode sets the response headers for request, and returns the placement from which they follow.
func (s *Service) describeNode(header http.Header, request *http.Request) placement {
	nodes, current := *s.nodes.Load(), s.getPlacement()
	isNamed := slices.ContainsFunc(nodes, func(node metadata.Node) bool { return node.Endpoint == "https://"+request.Host })
	if len(nodes) > 1 && !isNamed {
		header.Set(protocol.BalancedNodeHeader, s.processID)
	}
	if current.zone != "" {
		header.Set(protocol.ZoneHeader, current.zone)
	}
	self, _ := metadata.FindNode(nodes, s.config.NodeName)
	lacksCapacity := self.Role == protocol.RoleEdge && self.Zone != "" && s.balancer.sessionCount.Load()*connectionsPerSession >= transport.GetClientLimit()
	if current.standbyCount > 1 && !lacksCapacity {
		header.Set(protocol.StandbyCountHeader, strconv.Itoa(current.standbyCount))
	}
	return current
}

// getPlacement lets one of a site's connections outlast each failure that the cluster outlasts: that of a zone, or of any minority.
func (s *Service) getPlacement() placement {
	nodes := *s.nodes.Load()
	self, _ := metadata.FindNode(nodes, s.config.NodeName)
	minorityCount := (len(nodes.ListVoters()) - 1) / 2
	return placement{zone: self.Zone, standbyCount: min(max(minorityCount, 1), protocol.MaxStandbyCount)}
}

// sendAlerts sends the alerts after the first sentCount. It returns nil once announced is outdated.
func (s *Service) sendAlerts(ctx context.Context, request protocol.WatchNodesRequest, announced placement, sentCount uint64, output *protocol.ResponseStream) error {
	var moves <-chan string
	if request.AcceptsMove {
		moves = s.balancer.moves
	}
	isPeerListed := slices.ContainsFunc(*s.nodes.Load(), func(node metadata.Node) bool { return node.Endpoint == request.PeerEndpoint })
	for {
		changed := s.changed.Wait()
		if s.getPlacement() != announced {
			return nil
		}
		var alerts []protocol.NodeAlert
		alerts, sentCount = s.failures.listAlerts(sentCount)
		if isPeerListed { // Otherwise a load balancer may lead to any node.
			alerts = slices.DeleteFunc(alerts, func(alert protocol.NodeAlert) bool { return alert.Endpoint != request.PeerEndpoint })
		}
		if len(alerts) == 0 {
			select {
			case <-changed:
			case endpoint := <-moves:
				alerts, moves = []protocol.NodeAlert{{MoveEndpoint: endpoint}}, nil // A leader that stays is not asked again.
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		for _, alert := range alerts {
			if err := output.SendFrame(alert); err != nil {
				return err
			}
		}
		if len(alerts) > 0 && !request.AcceptsMove { // The other streams report only the failure of a standby connection.
			if err := sendFollowUp(ctx, alerts[len(alerts)-1], output); err != nil {
				return err
			}
		}
	}
}

// sendFollowUp repeats alert on an uplink, because a leader would answer an empty one with a ping.
func sendFollowUp(ctx context.Context, alert protocol.NodeAlert, output *protocol.ResponseStream) error {
	delay := transport.GetFollowUpDelay(ctx)
	if delay == 0 {
		return nil
	}
	if err := notify.Sleep(ctx, delay); err != nil {
		return err
	}
	return output.SendFrame(alert)
}
