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
	// Below minStripedRoundTrip, the download window lets one BBR connection fill a lossy 5 Mbit/s link.
	minStripedRoundTrip = 450 * time.Millisecond
	// Striping saves acknowledgments, which offset its handshakes in a download of largeDownloadSize. From
	// smallDownloadSize on, it is used only if one connection is known to be slow.
	largeDownloadSize, smallDownloadSize = 5e6, 1.5e6
	// maxSingleConnectionBytes is what one lossy connection delivers in a round trip.
	maxSingleConnectionBytes = 250e3
	// maxPromptDelay is the delay, beyond the round trip, of a response that did not wait for the link.
	maxPromptDelay = 150 * time.Millisecond
	// stripeIdleTimeout closes the additional connections after a download, so that they send no pings.
	stripeIdleTimeout = 6 * time.Second
	// stripeRetryDelay separates the attempts to replace an additional connection that failed.
	stripeRetryDelay = 30 * time.Second
)

// stripeSet spreads the range requests of a primary connection over additional connections to the same address.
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
	// progressTime is when any connection last received data. promptTime is when a response last started
	// within maxPromptDelay.
	progressTime, promptTime time.Time
}

type stripe struct {
	// connection is nil until a dial succeeds.
	connection     *connection
	dialTime       time.Time
	requestedBytes int64
}

// PrepareDownload states how much of a download is not requested yet, which lets ReadSegments open additional
// connections. It returns the best sizes, in segments, for the next call of ReadSegments, given a limit of
// allowedCount. A caller should wait until it may request minCount.
func (c *Client) PrepareDownload(remainingBytes int64, allowedCount int) (minCount, maxCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.remainingBytes, minCount = remainingBytes, stripeSize/protocol.SegmentSize
	if c.current == nil {
		return minCount, allowedCount
	}
	set := c.current.getStripes()
	if allowedCount >= minCount { // A stalled download must not repeat the handshakes after each idle timeout.
		set = c.openStripesLocked(c.current, remainingBytes)
	}
	if set == nil {
		return minCount, allowedCount
	}
	if set.isWindowLimited() {
		minCount = 1 // That costs 0.8% more bytes.
	}
	return minCount, min(minCount, allowedCount)
}

func (c *Client) openStripes(primary *connection) *stripeSet {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.openStripesLocked(primary, c.remainingBytes)
}

// openStripesLocked returns the open set of primary, or a new one if a download of remainingBytes needs it, or nil.
// It does not wait for a dial.
func (c *Client) openStripesLocked(primary *connection, remainingBytes int64) *stripeSet {
	if primary.getStripes() == nil &&
		shouldStripe(remainingBytes, primary.getMinRoundTrip(), c.expectedRate.Load(), primary.needsParallelism.Load()) {
		primary.stripes.Store(newStripeSet(primary))
	}
	return primary.getStripes()
}

func shouldStripe(remainingBytes int64, roundTrip time.Duration, expectedRate int64, needsParallelism bool) bool {
	switch {
	case needsParallelism:
		return remainingBytes >= smallDownloadSize/3 && roundTrip >= transport.MinUplinkRoundTrip
	case float64(expectedRate)*roundTrip.Seconds() >= maxSingleConnectionBytes:
		return remainingBytes >= smallDownloadSize && roundTrip >= minStripedRoundTrip
	default:
		return remainingBytes >= largeDownloadSize && roundTrip >= minStripedRoundTrip
	}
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
	for index := 1; index < stripeCount; index++ {
		s.capacity.TryAcquire(stripeSize)
		s.stripes[index].dialTime = time.Now()
		go func() {
			defer s.capacity.Release(stripeSize)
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
			if candidate.requestedBytes < best.requestedBytes {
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

// recordLatency takes the time from a request to the start of its response.
func (s *stripeSet) recordLatency(latency time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if latency < s.primary.getMinRoundTrip()+maxPromptDelay {
		s.promptTime = time.Now()
	}
}

// isWindowLimited reports whether the registry has recently run out of requests.
func (s *stripeSet) isWindowLimited() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.promptTime) < 3*time.Second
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
