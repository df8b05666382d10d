// Package lease grants each site's uplink to one robot at a time, and runs that robot's control session.
package lease

import (
	"context"
	"iter"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/kv"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
	"github.com/wisp-registry/wisp/internal/registry/restart"
	"github.com/wisp-registry/wisp/internal/registry/visibility"
	"github.com/wisp-registry/wisp/internal/transport"
)

type robotID struct {
	Site  string `cbor:"1,keyasint"`
	Robot string `cbor:"2,keyasint"`
}

// Config holds the dependencies of a Service.
type Config struct {
	// WrapSession, unless nil, wraps the handler of protocol.OpenSession.
	WrapSession func(http.Handler) http.Handler

	Metadata *metadata.Store
	// Transport carries requests to all nodes, including this one.
	Transport http.RoundTripper
	Fleet     *fleet.Service
	Signer    protocol.Signer
	// Visibility may be nil.
	Visibility *visibility.Index
	// InitialTrust is the start of the cluster's trust chain.
	InitialTrust protocol.Trust
	Logger       *slog.Logger
}

// Service is one node's lease service. It is safe for concurrent use.
type Service struct {
	config Config
	table  *kv.Table[Record]
	mirror *kv.Mirror[Record]
	// updater writes the leases of many sites in one transaction, as a release changes them all at once.
	updater *kv.BatchUpdater[Record]
	// sessions maps a robotID to its newest *session on this node.
	sessions sync.Map
	sender   *Sender

	planner Planner
	permits *restart.Service
	// trustClaims maps a robotID to its latest trustClaim.
	trustClaims sync.Map
	// release3Refusals maps the names of a site and a robot to their *release3Refusals.
	release3Refusals sync.Map
}

// NewService returns a Service. ctx bounds only the call.
func NewService(ctx context.Context, config Config) (*Service, error) {
	table := kv.NewTable[Record](config.Metadata.KV, "leases")
	mirror, err := kv.NewMirror(ctx, table)
	if err != nil {
		return nil, err
	}
	service := &Service{config: config, table: table, mirror: mirror, updater: kv.NewBatchUpdater(mirror)}
	service.permits = restart.NewService(config.Metadata, config.Fleet, config.Signer)
	service.sender = NewSender(func(key string) (Summary, error) { return service.GetSummary(key), nil })
	return service, nil
}

// RegisterRoutes serves site sessions and probes.
func (s *Service) RegisterRoutes(router *access.Router) {
	session := protocol.NewRawHandler(s.serveSession)
	if s.config.WrapSession != nil {
		session = s.config.WrapSession(session)
	}
	router.Handle(protocol.OpenSession.Pattern(), protocol.OpenSession.Scope, session)
	access.Register(router, probeRoute, s.probeLocalSession)
	access.Register(router, healthRoute, s.askLocalSessions)
	access.Register(router, offersRoute, s.listLocalOffers)
	s.sender.RegisterRoutes(router)
	access.Register(router, protocol.CheckLeaseService, s.checkService)
}

func (s *Service) checkService(ctx context.Context, request protocol.LeaseCheckRequest) (update protocol.TrustUpdate, err error) {
	caller := access.GetPrincipal(ctx)
	if caller.Robot == "" {
		return update, errNotEnrolled
	}
	current := s.config.Metadata.Trust.GetTrustUpdate(caller.Site)
	if len(request.Chain) > len(current.Chain) && len(current.Chain) >= s.config.InitialTrust.Number {
		copy(request.Chain, current.Chain)
		if err := s.config.Metadata.Trust.RecordRobotTrustChain(ctx, request.Chain[:s.config.InitialTrust.ApplyChain(request.Chain).Number]); err != nil {
			return update, err
		}
	}
	if missing := current.Subtract(request.TrustVersion); missing != nil {
		update = *missing
	}
	return update, s.mirror.Sync(ctx)
}

// CheckEpoch refuses a caller with site scope unless it holds its site's lease at epoch, and the site may download.
func (s *Service) CheckEpoch(ctx context.Context, epoch uint64) error {
	caller := access.GetPrincipal(ctx)
	if caller.Scope != protocol.ScopeSite {
		return nil
	}
	if err := s.checkHolder(ctx, caller, epoch); err != nil {
		return err
	}
	s.sender.RecordRequest(ctx)
	return s.checkPolicy(caller, epoch)
}

// checkPolicy refuses the holder of a lease at epoch while its site may not download.
func (s *Service) checkPolicy(caller access.Principal, epoch uint64) error {
	return s.config.Fleet.CheckDownload(caller, s.mirror.Get(s.findLeaseKey(caller, epoch)).Value.IsUnmetered)
}

// checkHolder refuses a robot that does not hold a lease at epoch, by a linearizable read.
func (s *Service) checkHolder(ctx context.Context, caller access.Principal, epoch uint64) error {
	if err := s.mirror.Sync(ctx); err != nil {
		return err
	}
	record := s.mirror.Get(getLeaseKey(caller, false)).Value
	if !record.IsHeldBy(caller.Robot, epoch) && !s.mirror.Get(getLeaseKey(caller, true)).Value.IsHeldBy(caller.Robot, epoch) {
		return newStaleEpochError(caller, epoch, record)
	}
	return nil
}

func newStaleEpochError(caller access.Principal, epoch uint64, current Record) error {
	return protocol.Errorf(protocol.CodeStaleEpoch, "robot %q does not hold the lease of site %s at epoch %d: %q holds it at epoch %d",
		caller.Robot, caller.Site, epoch, current.Leader, current.Epoch)
}

// getLeaseKey returns the key of the lease of caller's site, or of the one that an isolated caller has alone.
func getLeaseKey(caller access.Principal, isIsolated bool) string {
	if isIsolated {
		return caller.Site + "/" + caller.Robot
	}
	return caller.Site
}

// callNodes calls all core nodes and the edges with edgeNames. It yields the results that arrive within timeout, in that order.
func callNodes[Request, Response any](ctx context.Context, s *Service, edgeNames []string, route protocol.Route[Request, Response], request Request, timeout time.Duration,
) (iter.Seq[Response], error) {
	nodes, err := s.config.Metadata.Nodes.ListNodes(ctx)
	edges := slices.DeleteFunc(nodes.ListEdgeNodes(), func(edge metadata.Node) bool { return !slices.Contains(edgeNames, edge.Name) })
	nodes = append(nodes.ListCoreNodes(), edges...)
	return func(yield func(Response) bool) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()

		results := make(chan *Response, len(nodes))
		for _, node := range nodes {
			go func() {
				if response, err := route.Invoke(ctx, transport.RequirePeer(s.config.Transport, node.Name), node.Endpoint, request); err == nil {
					results <- &response
				} else {
					results <- nil
				}
			}()
		}

		for range nodes {
			if response := <-results; response != nil && !yield(*response) {
				return
			}
		}
	}, err
}
