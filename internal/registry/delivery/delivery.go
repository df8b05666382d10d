// Package delivery sends the segments of parts to clients, on credit-controlled streams.
package delivery

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// With more than busyStreamCount streams, credits are checked together once in checkInterval. They then share
// linearizable reads, whose number no longer grows with the traffic.
const busyStreamCount, checkInterval = 32, 20 * time.Millisecond

var sentBytesCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "wisp_registry_segment_bytes_total", Help: "Bytes of segments sent to clients."})

// SentLog records segments before they are sent. An error forbids sending them.
type SentLog interface {
	RecordSent(planID object.Digest, segments protocol.SegmentSet) error
}

// Config holds the dependencies of a Service. Each ctx has the access.Principal of a stream.
type Config struct {
	// BeginRead refuses a robot that does not hold its site's lease at epoch, by a linearizable read.
	BeginRead func(ctx context.Context, epoch uint64) (SentLog, error)
	// OpenPart fails unless the caller may read the part.
	OpenPart func(ctx context.Context, request protocol.PartRequest) (Part, error)
	// GetUplinkPolicy returns the current policy of a site.
	GetUplinkPolicy func(site string) protocol.UplinkPolicy
	// Datagrams, unless nil, is at the address of the node's TCP listener, and carries the channels of protocol.OpenChannel.
	Datagrams *datagram.Listener
	// WatchAccess returns the context of one stream of a channel, which outlasts request. That ends when the access of
	// request's token does. It may be nil if BeginRead and SentLog check the token.
	WatchAccess func(ctx context.Context, request *http.Request) (context.Context, context.CancelFunc)
	// WaitForCPU delays a download while the node is saturated.
	WaitForCPU func(ctx context.Context) error
}

// Service is one node's side of protocol.StreamSegments. It is safe for concurrent use.
type Service struct {
	config          Config
	blocks          *blockPool
	pacers          transport.PacerSet
	limitedChannels channelSet
	streamCount     atomic.Int64
	// creditCount numbers the credits of all streams in order of arrival.
	creditCount      atomic.Uint64
	checkDue         notify.Signal
	isCheckScheduled atomic.Bool
}

// NewService returns a Service.
func NewService(config Config) *Service {
	return &Service{config: config, blocks: newBlockPool(transport.GetClientLimit() * blockBytesPerClient)}
}

// RegisterRoutes serves protocol.StreamSegments and protocol.OpenChannel.
func (s *Service) RegisterRoutes(router *access.Router) {
	router.Handle(protocol.StreamSegments.Pattern(), protocol.StreamSegments.Scope, s.NewHandler())
	router.Handle(protocol.OpenChannel.Pattern(), protocol.OpenChannel.Scope, s.newChannelHandler(router))
}

// NewHandler returns the handler of protocol.StreamSegments.
func (s *Service) NewHandler() http.Handler { return protocol.NewRawHandler(s.serveRequest) }

// waitForCheck returns when the credits that have arrived should be checked.
func (s *Service) waitForCheck() {
	if s.streamCount.Load() <= busyStreamCount {
		return
	}
	due := s.checkDue.Wait()
	if !s.isCheckScheduled.Swap(true) {
		time.AfterFunc(checkInterval, func() {
			s.isCheckScheduled.Store(false)
			s.checkDue.Broadcast()
		})
	}
	<-due
}
