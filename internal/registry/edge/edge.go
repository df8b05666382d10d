// Package edge holds sites' connections on a node that has no vote, no metadata and no signing key. An edge sends the
// segments of cached parts itself, after a core node has checked each credit, and forwards all other requests.
// core.go is the core node's side. See docs/internals/edges.md.
package edge

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"

	"github.com/wisp-registry/wisp/internal/base/telemetry"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/delivery"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/standby"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// maxAuthorizationSize is far above that of a token, and bounds a batch of checks.
const maxAuthorizationSize = 512

// Config holds the dependencies of a Service.
type Config struct {
	NodeName string
	// KeyNumber is that of the edge's certificate.
	KeyNumber int
	// Nodes are used until a core node has listed the current ones. They decide the edge's own endpoint.
	Nodes metadata.Topology
	// TLS has the edge's certificate, and the roots for those of other nodes.
	TLS *tls.Config
	// Directory holds only data that the edge can get again.
	Directory string
	// CacheBytes limits the size of the parts in Directory.
	CacheBytes int64
	// Datagrams and WaitForCPU are as in delivery.Config.
	Datagrams  *datagram.Listener
	WaitForCPU func(ctx context.Context) error
	Logger     *slog.Logger
}

// Service serves the clients of one edge. It is safe for concurrent use.
type Service struct {
	router    *access.Router
	cores     *coreSet
	checks    *checkQueue
	source    *segmentSource
	traffic   *trafficReporter
	stopTasks func()
}

// Start returns a Service, which polls the core nodes until Close.
func Start(config Config) (*Service, error) {
	parts, err := openPartCache(filepath.Join(config.Directory, "parts"), config.CacheBytes, config.Logger)
	if err != nil {
		return nil, err
	}

	ctx, cancel := context.WithCancel(context.Background())
	s := &Service{}
	sender := lease.NewSender(func(key string) (lease.Summary, error) {
		return callCore(ctx, s.cores, config.NodeName, getLeaseSummary, key)
	})
	s.cores = startCoreSet(ctx, config, sender.GetProcessID())
	s.checks, s.traffic = newCheckQueue(s.cores.sendRound, sender), &trafficReporter{cores: s.cores}
	var tasks sync.WaitGroup
	tasks.Go(func() { s.checks.runRounds(ctx) })
	revocations := newRevocationWatcher(s.checks)
	tasks.Go(func() { revocations.runPolls(ctx, s.cores) })
	tasks.Go(func() { s.traffic.runReports(ctx) })

	pingTLS := transport.NewTLSConfig()
	pingTLS.RootCAs = config.TLS.RootCAs
	pings, edgeCalls := transport.NewTransport(pingTLS), transport.NewTransport(config.TLS.Clone())
	alerts, stopAlerts := standby.NewService(standby.Config{
		NodeName: config.NodeName, Transport: pings, EdgeTransport: edgeCalls,
		ListNodes: func(context.Context) (metadata.Topology, error) { return s.cores.listNodes(), nil },
	})
	s.cores.alerts.Store(alerts)
	s.stopTasks = func() {
		cancel()
		stopAlerts()
		tasks.Wait()
		s.cores.waitForPolls()
		parts.files.waitForWrites()
		pings.CloseIdleConnections()
		edgeCalls.CloseIdleConnections()
	}

	s.router = access.NewRouter(s.authenticateRequest)
	s.router.ObserveRequests(s.traffic.meter.ObserveRequest)
	sender.RegisterRoutes(s.router)
	alerts.RegisterEdgeRoutes(s.router, s.CheckReadiness)
	s.router.Handle(protocol.WatchNodes.Pattern(), protocol.WatchNodes.Scope, revocations.cancelOnRevocation(protocol.WatchNodes.Scope, alerts.NewHandler()))
	s.router.Handle(protocol.OpenSession.Pattern(), protocol.OpenSession.Scope, alerts.WrapSession(http.HandlerFunc(s.serveSession)))
	s.router.Handle("/", protocol.ScopePublic, transport.RequireProgress(newForwarder(s.cores, &s.traffic.meter)))
	s.source = &segmentSource{lifetime: ctx, cores: s.cores, checks: s.checks, sender: sender, parts: parts, grants: newGrantCache()}
	delivery.NewService(delivery.Config{
		BeginRead: s.source.beginRead, OpenPart: s.source.openPart, GetUplinkPolicy: s.source.getUplinkPolicy, Datagrams: config.Datagrams, WaitForCPU: config.WaitForCPU,
	}).RegisterRoutes(s.router)
	return s, nil
}

// GetRouter returns the routes that the edge serves itself. The caller may add to them before it serves.
func (s *Service) GetRouter() *access.Router { return s.router }

// ServeHTTP implements http.Handler.
func (s *Service) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	s.cores.adoptCaller(request)
	current := &credential{}
	if !access.IsCrossOriginWrite(request) { // No web page writes to the edge's own routes. A core node checks the others.
		current.authorization = request.Header.Get("Authorization")
	}
	s.router.ServeHTTP(writer, request.WithContext(context.WithValue(request.Context(), credentialKey{}, current)))
}

// CheckReadiness fails unless a core node with a quorum has answered its latest poll.
func (s *Service) CheckReadiness() error { return s.cores.checkHealth() }

// Close reports the remaining traffic and stops the service. Close the clients' connections first.
func (s *Service) Close() {
	s.traffic.sendReports(context.Background())
	s.stopTasks()
}

// authenticateRequest identifies a node by its certificate. A core node identifies every other caller.
func (s *Service) authenticateRequest(request *http.Request) (access.Principal, error) {
	if len(request.TLS.VerifiedChains) > 0 {
		certificate, scope := request.TLS.PeerCertificates[0], protocol.ScopeNode
		if protocol.ParseNodeRole(certificate) != protocol.RoleCore {
			scope = protocol.ScopeEdge
		}
		return access.Principal{Scope: scope}, CheckCertificate(certificate, s.cores.listNodes())
	}
	current := getCredential(request.Context())
	if current.authorization == "" || len(current.authorization) > maxAuthorizationSize {
		return access.Principal{}, protocol.Errorf(protocol.CodeUnauthenticated, "authentication failed: the request has no valid token")
	}

	// The core node applies the restore hold by the scope. The router then checks that of the route itself.
	scope := protocol.ScopePull
	switch request.Pattern {
	case protocol.OpenSession.Pattern(), protocol.WatchNodes.Pattern():
		scope = protocol.ScopeSite
	case telemetry.MetricsPattern:
		scope = protocol.ScopeFleet
	}
	result, err := s.checks.runCheck(request.Context(), current, check{Scope: scope})
	return access.Principal{Scope: result.Scope, Site: result.Site, Robot: result.Robot, Repositories: result.Repositories, TokenID: result.TokenID}, err
}

// CheckCertificate fails unless certificate is that of the current machine of one of nodes, in its role.
func CheckCertificate(certificate *x509.Certificate, nodes metadata.Topology) error {
	name, keyNumber := certificate.Subject.CommonName, protocol.ParseKeyNumber(certificate)
	node, isListed := metadata.FindNode(nodes, name)
	switch {
	case !isListed || node.Role != protocol.ParseNodeRole(certificate):
		return metadata.NewUnknownNodeError(name)
	case keyNumber < node.KeyNumber:
		return metadata.NewReplacedNodeError(name, node.KeyNumber, keyNumber)
	}
	return nil
}
