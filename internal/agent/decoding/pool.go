// Package decoding lets the robots of a site decode each expensive bundle once. Every robot decodes its share ahead of
// its own need, and copies the other bundles' content from its peers, verified by the digest in the signed descriptor.
// It keeps all segments, and decodes a bundle itself if the peer fails or the LAN is slower than that.
package decoding

import (
	"context"
	"io"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/agent/peer"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
)

const (
	// bundleConcurrency is the number of bundles that recipe.Update.Apply obtains at once.
	bundleConcurrency = 4
	// initialSlowdown is the ratio of a robot's decoding time to protocol.Descriptor.DecodeTime, until it is measured.
	initialSlowdown = 2
	// slowLANPeriod is how long a robot decodes alone after a copy was slower than decoding.
	slowLANPeriod = time.Hour
	// startTimeout is how much later than its peers a robot may start to decode a plan.
	startTimeout = 3 * time.Second
)

var (
	// waitRoute returns once the patch of a bundle is ready. It is separate from readRoute, so that the duration of
	// a read measures the LAN.
	waitRoute = protocol.NewRoute[bundleID, protocol.Empty]("decoding/wait", "")
	readRoute = protocol.NewRoute[bundleID, protocol.Stream]("decoding/read", "")
)

type bundleID struct {
	Plan  object.Digest `cbor:"1,keyasint"`
	Index int           `cbor:"2,keyasint"`
}

// Pool is one robot's part in shared decoding. It is safe for concurrent use.
type Pool struct {
	mesh   *peer.Mesh
	logger *slog.Logger
	added  notify.Signal
	// ownRate is the rate that this robot last published, or zero.
	ownRate atomic.Int64

	mutex    sync.Mutex
	sessions map[object.Digest]*session // by plan ID
	slowdown float64
	// slowTime is when a copy was last slower than decoding.
	slowTime time.Time
}

// NewPool registers the routes with mesh. Without a mesh, the pool shares nothing.
func NewPool(mesh *peer.Mesh, logger *slog.Logger) *Pool {
	p := &Pool{mesh: mesh, logger: logger, sessions: map[object.Digest]*session{}, slowdown: initialSlowdown}
	if mesh != nil {
		peer.Handle(mesh, waitRoute, p.serveWait)
		peer.HandleStream(mesh, readRoute, p.serveRead)
		peer.HandleStream(mesh, probeRoute, serveProbe)
	}
	return p
}

// isLANFast reports whether copying decoded bytes is not known to be slower than decoding.
func (p *Pool) isLANFast() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.mesh != nil && (p.slowTime.IsZero() || time.Since(p.slowTime) > slowLANPeriod)
}

func (p *Pool) recordSlowLAN() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowTime = time.Now()
}

// estimateDuration returns how long this robot needs for a bundle, while it also decodes the following ones.
func (p *Pool) estimateDuration(descriptor protocol.Descriptor) time.Duration {
	return time.Duration(float64(descriptor.DecodeTime) * p.getSlowdown() * bundleConcurrency / float64(countWorkers()))
}

func (p *Pool) getSlowdown() float64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.slowdown
}

func (p *Pool) recordDuration(descriptor protocol.Descriptor, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A ratio below 1 shows only that the registry was busy while it timed this bundle.
	p.slowdown = (p.slowdown + max(float64(duration)/float64(descriptor.DecodeTime), 1)) / 2
}

func countWorkers() int { return min(bundleConcurrency, runtime.GOMAXPROCS(0)) }

// Release deletes the content that this robot has decoded of a plan.
func (p *Pool) Release(planID object.Digest) { p.replaceSession(planID, nil) }

func (p *Pool) replaceSession(planID object.Digest, next *session) {
	p.mutex.Lock()
	previous := p.sessions[planID]
	if delete(p.sessions, planID); next != nil {
		p.sessions[planID] = next
	}
	p.mutex.Unlock()

	p.added.Broadcast()
	if previous != nil {
		previous.closeContents()
	}
}

func (p *Pool) waitForPatch(ctx context.Context, id bundleID) (io.Reader, error) {
	var current *session
	startContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err := p.added.WaitUntil(startContext, func() bool {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		current = p.sessions[id.Plan]
		return current != nil
	})
	if err != nil || id.Index < 0 || id.Index >= current.Update.BundleCount() {
		return nil, protocol.Errorf(protocol.CodeNotFound, "this robot does not decode bundle %d of plan %s", id.Index, id.Plan)
	}
	decoded, err := current.waitForContent(ctx, id.Index, nil)
	return readFromStart(decoded.patch), err
}

func (p *Pool) serveWait(ctx context.Context, id bundleID) (protocol.Empty, error) {
	_, err := p.waitForPatch(ctx, id)
	return protocol.Empty{}, err
}

func (p *Pool) serveRead(ctx context.Context, id bundleID, output *protocol.ResponseStream) error {
	patch, err := p.waitForPatch(ctx, id)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, patch)
	return err
}
