// Package standby tells idle sites that a node has failed, so that they need no frequent pings of their own.
package standby

import (
	"context"
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
)

const (
	pingInterval, pingTimeout = 250 * time.Millisecond, time.Second
	// minAlertInterval limits what a node that fails repeatedly costs the sites: about 500 bytes for each alert.
	minAlertInterval = 10 * time.Second
	nodeListInterval = 10 * time.Second
)

// Config holds the dependencies of a Service.
type Config struct {
	// ListEndpoints returns the https://host:port of every node.
	ListEndpoints func(context.Context) ([]string, error)
	// Transport carries requests to all nodes.
	Transport http.RoundTripper
}

// Service serves protocol.WatchNodes. It is safe for concurrent use.
type Service struct {
	config  Config
	alerted notify.Signal
	// processID is the value of protocol.BalancedNodeHeader.
	processID string
	// endpoints is the latest result of Config.ListEndpoints, or nil.
	endpoints atomic.Pointer[[]string]

	mutex sync.Mutex
	// failures has the latest failure of each endpoint.
	failures   map[string]failure
	alertCount uint64
}

type failure struct {
	number uint64
	time   time.Time
}

// NewService returns a Service, which pings the nodes until stop is called.
func NewService(config Config) (service *Service, stop func()) {
	service = &Service{config: config, processID: rand.Text(), failures: map[string]failure{}}
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { service.monitorNodes(ctx, &group) })
	return service, func() { cancel(); group.Wait() }
}

// RegisterRoutes serves protocol.WatchNodes.
func (s *Service) RegisterRoutes(router *access.Router) {
	router.Handle(protocol.WatchNodes.Pattern(), protocol.WatchNodes.Scope, s.NewHandler())
}

// NewHandler returns the handler of protocol.WatchNodes.
func (s *Service) NewHandler() http.Handler {
	return s.IdentifyNode(protocol.WatchNodes.NewStreamHandler(s.sendAlerts))
}

// IdentifyNode adds protocol.BalancedNodeHeader to the responses of next.
func (s *Service) IdentifyNode(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if endpoints := s.endpoints.Load(); endpoints != nil && len(*endpoints) > 1 && !slices.Contains(*endpoints, "https://"+request.Host) {
			writer.Header().Set(protocol.BalancedNodeHeader, s.processID)
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Service) sendAlerts(ctx context.Context, _ protocol.Empty, output *protocol.ResponseStream) error {
	_, sentCount := s.listAlerts(0)
	for err := output.Flush(); ; {
		if err != nil {
			return err
		}
		var alerts []protocol.NodeAlert
		err = s.alerted.WaitUntil(ctx, func() bool {
			alerts, sentCount = s.listAlerts(sentCount)
			return len(alerts) > 0
		})
		for index := 0; index < len(alerts) && err == nil; index++ {
			err = output.SendFrame(alerts[index])
		}
	}
}

// listAlerts returns the alerts after the first sentCount, and the number of all alerts.
func (s *Service) listAlerts(sentCount uint64) (alerts []protocol.NodeAlert, alertCount uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for endpoint, latest := range s.failures {
		if latest.number > sentCount {
			alerts = append(alerts, protocol.NodeAlert{Endpoint: endpoint})
		}
	}
	return alerts, s.alertCount
}

// monitorNodes keeps one monitor running for each node. It keeps the previous list without a quorum.
func (s *Service) monitorNodes(ctx context.Context, group *sync.WaitGroup) {
	cancels := map[string]context.CancelFunc{}
	for ; ctx.Err() == nil; _ = notify.Sleep(ctx, nodeListInterval) {
		endpoints, err := s.config.ListEndpoints(ctx)
		if err != nil {
			continue
		}

		s.endpoints.Store(&endpoints)
		for endpoint, cancel := range cancels {
			if !slices.Contains(endpoints, endpoint) {
				cancel()
				delete(cancels, endpoint)
			}
		}
		for _, endpoint := range endpoints {
			if cancels[endpoint] == nil {
				monitorContext, cancel := context.WithCancel(ctx)
				cancels[endpoint] = cancel
				group.Go(func() { s.monitorNode(monitorContext, endpoint) })
			}
		}
	}
}

func (s *Service) monitorNode(ctx context.Context, endpoint string) {
	for wasAlive := false; notify.Sleep(ctx, pingInterval) == nil; {
		pingContext, cancel := context.WithTimeout(ctx, pingTimeout)
		_, err := protocol.Ping.Invoke(pingContext, s.config.Transport, endpoint, protocol.Empty{})
		cancel()
		wasAlive = err == nil || wasAlive && ctx.Err() == nil && !s.recordFailure(endpoint)
	}
}

// recordFailure reports false if the alert must wait for minAlertInterval.
func (s *Service) recordFailure(endpoint string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.failures[endpoint].time) < minAlertInterval {
		return false
	}
	s.alertCount++
	s.failures[endpoint] = failure{s.alertCount, time.Now()}
	s.alerted.Broadcast()
	return true
}
