package client

import (
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// journal/download-engine.md has the measurements behind these values.
const (
	// stripeCount connections with stripeSize bytes of requests each carry a site's download window.
	stripeCount, stripeSize = 15, 2 * protocol.SegmentSize
	// smallDownloadSize is the least that justifies the handshakes, or a third of it if one connection lacks BBR.
	smallDownloadSize = 1.5e6
	// stripeIdleTimeout closes the additional connections after a download, so that they send no pings.
	stripeIdleTimeout = 6 * time.Second
	// stripeRetryDelay separates the attempts to replace an additional connection that failed.
	stripeRetryDelay = 30 * time.Second
)

// stripeSet spreads the credits of a primary connection over additional connections to the same address.
// A lost packet then delays one or two segments, instead of the whole download window. It is safe for concurrent use.
type stripeSet struct {
	primary *connection
	// capacity grows by stripeSize with each finished dial, so the first requests do not all queue on primary.
	capacity *semaphore.Weighted
	// lifetime ends when the set is idle or primary closes.
	lifetime context.Context

	mutex sync.Mutex
	// stripes starts with primary.
	stripes      [stripeCount]stripe
	requestCount int
	idleTimer    *time.Timer
	// progressTime is when any connection last received data.
	progressTime time.Time
}

type stripe struct {
	// connection is nil until a dial succeeds.
	connection     *connection
	dialTime       time.Time
	requestedBytes int64
}

// PrepareDownload states how much of a download has not arrived yet, which lets ReadCredit open additional
// connections. It returns the best size, in segments, for each of the next credits, given a limit of allowedCount.
func (c *Client) PrepareDownload(remainingBytes int64, allowedCount int) (segmentCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.remainingBytes.Store(remainingBytes)
	switch {
	case c.current != nil && c.expectsChannel(c.current):
		return 1 // A loss then delays only its own segment.
	case c.current == nil || c.openStripesLocked(c.current, remainingBytes) == nil:
		return allowedCount
	case c.current.getStriping() == protocol.StripingOn:
		return 1 // The window limits the rate, and a loss then delays only one of its segments.
	default:
		return min(stripeSize/protocol.SegmentSize, allowedCount)
	}
}

func (c *Client) openStripes(primary *connection) *stripeSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.openStripesLocked(primary, c.remainingBytes.Load())
}

// openStripesLocked returns the open set of primary, or a new one if a download of remainingBytes needs it, or nil.
// It does not wait for a dial.
func (c *Client) openStripesLocked(primary *connection, remainingBytes int64) *stripeSet {
	if primary.getStriping() == protocol.StripingOff || c.expectsChannel(primary) {
		return nil
	}
	if primary.getStripes() == nil && remainingBytes >= smallDownloadSize/3 &&
		shouldStripe(remainingBytes, primary.getMinRoundTrip(), primary.needsParallelism.Load(), primary.getStriping()) {
		primary.stripes.Store(newStripeSet(primary))
	}
	return primary.getStripes()
}

func shouldStripe(remainingBytes int64, roundTrip time.Duration, needsParallelism bool, striping protocol.Striping) bool {
	if needsParallelism {
		return remainingBytes >= smallDownloadSize/3 && roundTrip >= transport.MinUplinkRoundTrip
	}
	return remainingBytes >= smallDownloadSize && roundTrip >= transport.MinUplinkRoundTrip && striping == protocol.StripingOn
}

func (c *connection) getStriping() protocol.Striping { return protocol.Striping(c.striping.Load()) }

// applyStriping records the advice of a segment that arrived on c.
func (c *connection) applyStriping(striping protocol.Striping) {
	if set := c.stripes.Load(); set != nil {
		c = set.primary
	}
	c.striping.Store(uint32(striping))
}

// getStripes returns the open set that c belongs to, or nil.
func (c *connection) getStripes() *stripeSet {
	if set := c.stripes.Load(); set != nil && set.lifetime.Err() == nil {
		return set
	}
	return nil
}

func newStripeSet(primary *connection) *stripeSet {
	lifetime, cancel := context.WithCancel(primary.lifetime)
	s := &stripeSet{
		primary: primary, capacity: semaphore.NewWeighted(stripeCount * stripeSize),
		lifetime: lifetime, idleTimer: time.AfterFunc(stripeIdleTimeout, cancel),
	}
	s.stripes[0].connection = primary
	reservedSize := int64(stripeSize)
	if primary.getStriping() == protocol.StripingOn {
		reservedSize = 0 // primary is up to speed, and must stay busy during the handshakes.
	}
	for index := 1; index < stripeCount; index++ {
		s.capacity.TryAcquire(reservedSize)
		s.stripes[index].dialTime = time.Now()
		go func() {
			defer s.capacity.Release(reservedSize)
			s.dialStripe(&s.stripes[index])
		}()
	}
	return s
}

func (s *stripeSet) dialStripe(target *stripe) {
	dialed, err := s.primary.options.dialConnection(s.lifetime, s.primary.target)
	if err != nil {
		return // The other connections carry its share.
	}
	dialed.linkHint = s.primary.linkHint
	dialed.stripes.Store(s)
	context.AfterFunc(s.lifetime, func() { dialed.close(net.ErrClosed) })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	target.connection = dialed
}

// runRequest runs request, which reads byteCount bytes, on the least busy connection. If an additional connection
// fails, it is closed and request runs again on the primary one.
func (s *stripeSet) runRequest(ctx context.Context, byteCount int64, request func(*connection) error) error {
	if err := s.capacity.Acquire(ctx, min(byteCount, stripeSize)); err != nil {
		return err
	}
	defer s.capacity.Release(min(byteCount, stripeSize))
	selected, release := s.acquireConnection(byteCount)
	defer release()
	if selected != s.primary {
		defer selected.beginCall()()
		err := request(selected)
		if err == nil || ctx.Err() != nil || isPermanent(err) {
			return err
		}
		selected.close(err)
	}
	return request(s.primary)
}

func (s *stripeSet) acquireConnection(byteCount int64) (selected *connection, release func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	best := &s.stripes[0]
	for index := 1; index < stripeCount; index++ {
		switch candidate := &s.stripes[index]; {
		case candidate.connection != nil && candidate.connection.isOpen():
			if candidate.requestedBytes <= best.requestedBytes { // On primary, segments would delay the replies to calls.
				best = candidate
			}
		case time.Since(candidate.dialTime) > stripeRetryDelay:
			candidate.dialTime = time.Now()
			go s.dialStripe(candidate)
		}
	}
	best.requestedBytes += byteCount
	s.requestCount++
	s.idleTimer.Stop()
	return best.connection, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		best.requestedBytes -= byteCount
		if s.requestCount--; s.requestCount == 0 {
			s.idleTimer.Reset(stripeIdleTimeout)
		}
	}
}

// shareProgress records in the set of c, if any, whether c has received data. It reports whether any of the set's
// connections has just done so.
func (c *connection) shareProgress(hasProgressed bool) bool {
	set := c.getStripes()
	if set == nil {
		return false
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if hasProgressed {
		set.progressTime = time.Now()
	}
	return time.Since(set.progressTime) < 3*progressPollInterval
}
