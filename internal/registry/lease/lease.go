// Package lease grants each site's uplink to one robot at a time, and runs that robot's control session.
package lease

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/fleet"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

// probeTimeout covers a round trip on a loaded satellite link. A wrong verdict costs a takeover, not safety:
// the old epoch is refused from then on.
const probeTimeout = 2500 * time.Millisecond

var probeRoute = protocol.NewRoute[probeRequest, protocol.ProbeReply]("node/probe", protocol.ScopeNode)

type probeRequest struct {
	Holder            robotID `cbor:"1,keyasint"`
	ChallengerAddress string  `cbor:"2,keyasint,omitempty"`
}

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
	Logger    *slog.Logger
}

// Service is one node's lease service. It is safe for concurrent use.
type Service struct {
	config Config
	table  *metadata.Table[Record]
	mirror *metadata.Mirror[Record]
	// sessions maps a robotID to its newest *session on this node.
	sessions sync.Map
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
	if record := s.mirror.Get(caller.Site).Value; !record.IsHeldBy(caller.Robot, epoch) {
		return protocol.Errorf(protocol.CodeStaleEpoch, "robot %q does not hold the lease of site %s at epoch %d: %q holds it at epoch %d",
			caller.Robot, caller.Site, epoch, record.Holder, record.Epoch)
	}
	return nil
}

// acquireLease returns the site's lease after caller's request.
func (s *Service) acquireLease(ctx context.Context, caller access.Principal, request protocol.LeaseRequest) (Record, error) {
	probed, err := s.table.Get(ctx, caller.Site)
	if err != nil {
		return Record{}, err
	}
	var reply *protocol.ProbeReply
	if probed.Value.NeedsProbe(caller.Robot) {
		if reply, err = s.probeHolder(ctx, probeRequest{robotID{caller.Site, probed.Value.Holder}, request.Address}); err != nil {
			return Record{}, err
		}
	}
	return s.table.Update(ctx, caller.Site, func(current Record) Record {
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

// probeHolder asks every node to probe the holder's session. It returns nil if no reply arrives in time.
func (s *Service) probeHolder(ctx context.Context, request probeRequest) (*protocol.ProbeReply, error) {
	nodes, err := s.config.Metadata.ListNodes(ctx)
	if err != nil {
		return nil, err
	}
	probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	replies := make(chan *protocol.ProbeReply, len(nodes))
	for _, node := range nodes {
		go func() {
			if reply, err := probeRoute.Invoke(probeContext, s.config.Transport, node.Endpoint, request); err == nil {
				replies <- &reply
			} else {
				replies <- nil
			}
		}()
	}
	for range nodes {
		if reply := <-replies; reply != nil {
			return reply, nil
		}
	}
	return nil, ctx.Err()
}

// probeLocalSession probes the holder if its session is on this node.
func (s *Service) probeLocalSession(ctx context.Context, request probeRequest) (protocol.ProbeReply, error) {
	current, found := s.sessions.Load(request.Holder)
	if !found {
		return protocol.ProbeReply{}, protocol.Errorf(protocol.CodeNotFound, "robot %s has no session on this node", request.Holder.Robot)
	}
	return current.(*session).probe(ctx, request.ChallengerAddress)
}
