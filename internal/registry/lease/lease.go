// Package lease grants each site's uplink to one robot at a time, and runs that robot's control session.
package lease

import (
	"context"
	"log/slog"
	"net/http"
	"sync"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

type robotID struct {
	Site  string `cbor:"1,keyasint"`
	Robot string `cbor:"2,keyasint"`
}

// Config holds the dependencies of a Service.
type Config struct {
	Metadata *metadata.Store
	// Transport carries requests to all nodes, including this one.
	Transport http.RoundTripper
	Fleet     *fleet.Service
	Signer    protocol.Signer
	// InitialTrust is the start of the cluster's trust chain.
	InitialTrust protocol.Trust
	Logger       *slog.Logger
}

// Service is one node's lease service. It is safe for concurrent use.
type Service struct {
	config Config
	table  *metadata.Table[Record]
	mirror *metadata.Mirror[Record]
	// sessions maps a robotID to its newest *session on this node.
	sessions sync.Map
	// downloads maps a robotID to the *downloadActivity of its requests to this node.
	downloads sync.Map
}

// NewService returns a Service. ctx bounds only the call.
func NewService(ctx context.Context, config Config) (*Service, error) {
	table := metadata.NewTable[Record](config.Metadata, "leases")
	mirror, err := metadata.NewMirror(ctx, table)
	if err != nil {
		return nil, err
	}
	return &Service{config: config, table: table, mirror: mirror}, nil
}

// RegisterRoutes serves site sessions and probes.
func (s *Service) RegisterRoutes(router *access.Router) {
	router.Handle(protocol.OpenSession.Pattern(), protocol.OpenSession.Scope, protocol.NewRawHandler(s.serveSession))
	access.Register(router, probeRoute, s.probeLocalSession)
}

// CheckEpoch refuses a caller with site scope unless it holds its site's lease at epoch.
func (s *Service) CheckEpoch(ctx context.Context, epoch uint64) error {
	caller := access.GetPrincipal(ctx)
	if caller.Scope != protocol.ScopeSite {
		return nil
	}
	if err := s.mirror.Sync(ctx); err != nil {
		return err
	}
	record := s.mirror.Get(getLeaseKey(caller, false)).Value
	if !record.IsHeldBy(caller.Robot, epoch) && !s.mirror.Get(getLeaseKey(caller, true)).Value.IsHeldBy(caller.Robot, epoch) {
		return protocol.Errorf(protocol.CodeStaleEpoch, "robot %q does not hold the lease of site %s at epoch %d: %q holds it at epoch %d",
			caller.Robot, caller.Site, epoch, record.Holder, record.Epoch)
	}
	s.getDownloadActivity(robotID{caller.Site, caller.Robot}).recordRequest(ctx)
	return nil
}

// getLeaseKey returns the key of the lease of caller's site, or of the one that an isolated caller has alone.
func getLeaseKey(caller access.Principal, isIsolated bool) string {
	if isIsolated {
		return caller.Site + "/" + caller.Robot
	}
	return caller.Site
}

// acquireLease returns the site's lease after caller's request.
func (s *Service) acquireLease(ctx context.Context, caller access.Principal, request protocol.LeaseRequest) (Record, error) {
	key := getLeaseKey(caller, request.IsIsolated)
	probed, err := s.table.Get(ctx, key)
	if err != nil {
		return Record{}, err
	}
	var reply *protocol.ProbeReply
	if probed.Value.NeedsProbe(caller.Robot) {
		if reply, err = s.probeHolder(ctx, probeRequest{
			Holder: robotID{caller.Site, probed.Value.Holder}, ChallengerAddress: request.Address,
			LiveHolders: probed.Value.ListLiveHolders(caller.Robot, request),
		}); err != nil {
			return Record{}, err
		}
	}
	return s.table.Update(ctx, key, func(current Record) Record {
		switch {
		case !current.NeedsProbe(caller.Robot):
			return current.Decide(caller.Robot, request, nil)
		case current.Epoch != probed.Value.Epoch: // Another challenger won during the probe.
			return current
		default:
			return current.Decide(caller.Robot, request, reply)
		}
	})
}
