package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

const (
	// After a failure, UDP is tried again during a download. The delay doubles until a channel has lasted for the longer one.
	minChannelRetryDelay, maxChannelRetryDelay = time.Minute, time.Hour
	// A channel that its node has closed or refused is replaced reopenInterval after it was opened, at the earliest.
	reopenInterval = 2 * time.Second
	// maxChannelAttempts is the number of channels that one credit tries before TCP.
	maxChannelAttempts = 2
)

var (
	errNoChannel = errors.New("the node offers no UDP")
	errProxy     = errors.New("the connection uses a proxy")
	errShortPath = errors.New("the round trip is too short to gain from UDP")
)

// channelSelector decides between a Client's datagram channel and TCP. Its mutex is taken after that of the Client.
type channelSelector struct {
	mutex sync.Mutex
	// current is open, or nil.
	current  *channel
	openTime time.Time
	// failure, unless nil, is why the last channel failed. The next one is opened after retryTime, and used only once it
	// is established.
	failure    error
	retryTime  time.Time
	retryDelay time.Duration
	trial      transportTrial
	// nodeLimitedBytes is the sum of datagram.ClientStatus.NodeLimitedBytes over all channels.
	nodeLimitedBytes int64
}

// GetTransport returns the transport of the next download.
func (c *Client) GetTransport() protocol.Transport {
	primary := c.getCurrentConnection()
	if primary == nil || !primary.isOpen() {
		return protocol.Transport{}
	}
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	reason := primary.checkChannelSupport()
	if reason == nil && !c.channels.isCurrentUsable() {
		reason = c.channels.failure
	}
	if reason != nil {
		return protocol.Transport{Name: protocol.TransportTCP, Reason: reason.Error(), IsUnmetered: primary.isUnmetered()}
	}
	return protocol.Transport{Name: protocol.TransportUDP, IsUnmetered: primary.isUnmetered()}
}

// GetPathBytes returns how much must be credited and not received to keep a datagram channel busy. It is at least one segment.
func (c *Client) GetPathBytes() int64 {
	return max(c.pathSegmentCount.Load(), 1) * protocol.SegmentSize
}

// CountNodeLimitedBytes returns how much content has arrived over UDP while the node left the path partly unused.
func (c *Client) CountNodeLimitedBytes() int64 {
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	return c.channels.nodeLimitedBytes
}

func (c *Client) getCurrentConnection() *connection {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.current
}

// checkChannelSupport returns why c cannot have a channel, or nil.
func (c *connection) checkChannelSupport() error {
	switch refusal := c.channelRefusal.Load(); {
	case c.target.proxy != nil:
		return errProxy
	case !c.isUplink():
		return errShortPath
	case refusal != nil:
		return *refusal
	}
	return nil
}

func (s *channelSelector) isCurrentUsable() bool {
	return s.current != nil && (s.failure == nil || s.current.datagrams.GetStatus().IsEstablished)
}

// expectsChannel reports whether a download on primary will probably use UDP.
func (c *Client) expectsChannel(primary *connection) bool {
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	return primary.checkChannelSupport() == nil && (c.channels.failure == nil || c.channels.isCurrentUsable())
}

// prepareChannel returns the channel for the next credit, or nil for TCP. It opens one on primary if that is due.
func (c *Client) prepareChannel(primary *connection) *channel {
	s := &c.channels
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.current; current != nil && current.mustMoveTo(primary) {
		current.datagrams.Close(errChannelMoved)
	}
	if current := s.current; current != nil && current.datagrams.GetLifetime().Err() != nil {
		s.recordEndLocked(current, context.Cause(current.datagrams.GetLifetime()))
	}
	if primary.checkChannelSupport() != nil {
		return nil
	}

	if s.current == nil && primary.isOpen() && time.Now().After(s.retryTime) {
		opened, err := c.openChannel(primary, s.failure != nil)
		if s.current, s.openTime = opened, time.Now(); err != nil {
			s.recordFailureLocked(err)
		}
		primary.channel.Store(opened)
	}
	if !s.isCurrentUsable() {
		return nil
	}
	s.failure = nil
	return s.current
}

// mustMoveTo reports whether c ends because primary has replaced its connection. A busy channel continues, unless it is metered
// and primary is not: the session on primary has no budget and no limit.
func (c *channel) mustMoveTo(primary *connection) bool {
	staysMetered := primary.isUnmetered() && !c.connection.isUnmetered()
	return c.connection != primary && (staysMetered || c.segments.isIdle())
}

// selectChannel is prepareChannel for the connection that a call would use.
func (c *Client) selectChannel(ctx context.Context) *channel {
	if previous := c.getCurrentConnection(); previous == nil || (previous.isOpen() && previous.checkChannelSupport() != nil) || !previous.isUplink() {
		return nil
	}
	primary, err := c.getConnection(ctx)
	if err != nil {
		return nil // The attempt over TCP retries, and reports the failure.
	}
	return c.prepareChannel(primary)
}

// readFromChannel reports whether its result is final. Otherwise the rest of download must use TCP.
func (c *Client) readFromChannel(ctx context.Context, download *segmentDownload) (isFinal bool, _ error) {
	for range maxChannelAttempts {
		selected := c.selectChannel(ctx)
		if selected == nil {
			break
		}
		err := selected.readCredit(ctx, download)
		closed, isClosed := errors.AsType[*channelError](err)
		if !isClosed {
			if err == nil || ctx.Err() != nil || isPermanent(err) {
				return true, err
			}
			if _ = selected.connection.handleFailure(err); !selected.connection.isOpen() { // Its node cannot serve.
				selected.datagrams.Close(errChannelMoved)
			}
			break
		}
		if unreachable, isUnreachable := errors.AsType[*unreachableError](closed.cause); isUnreachable {
			return true, unreachable.error
		}
	}
	return false, nil
}

func (c *Client) recordChannelEnd(ended *channel, cause error) {
	c.channels.mutex.Lock()
	defer c.channels.mutex.Unlock()
	c.channels.recordEndLocked(ended, cause)
}

func (s *channelSelector) recordEndLocked(ended *channel, cause error) {
	if s.current != ended {
		return
	}
	s.current = nil
	primary := ended.connection
	_, isUnreachable := errors.AsType[*unreachableError](cause)
	switch {
	case errors.Is(cause, errChannelMoved) || errors.Is(cause, errDownloadsForbidden) || isUnreachable || !primary.isOpen():
	case errors.Is(cause, errNoChannel):
		primary.channelRefusal.Store(&errNoChannel)
	case errors.Is(cause, datagram.ErrClosedByNode) || errors.Is(cause, errNodeBusy): // UDP has not failed.
		s.retryTime = s.openTime.Add(reopenInterval)
	case datagram.IsClosedByPeer(cause):
		s.recordFailureLocked(cause)
	default:
		s.recordFailureLocked(cause)
		go primary.closeChannelAtNode()
	}
}

func (s *channelSelector) recordFailureLocked(cause error) {
	if time.Since(s.openTime) > maxChannelRetryDelay {
		s.retryDelay = 0
	}
	s.retryDelay = min(max(2*s.retryDelay, minChannelRetryDelay), maxChannelRetryDelay)
	if s.failure, s.retryTime = cause, time.Now().Add(s.retryDelay); errors.Is(cause, errUDPSlow) {
		s.retryTime = time.Now().Add(s.trial.getRetryDelay())
	}
}

// closeChannelAtNode stops the node from pushing into a channel whose last report may not reach it. The node may have had
// the reports of a channel that was never established here.
func (c *connection) closeChannelAtNode() {
	_, _ = protocol.OpenChannel.Invoke(c.lifetime, c, c.baseURL, protocol.ChannelRequest{}) // The channel also ends with c.
}

func (s *channelSelector) closeChannel() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		s.current.datagrams.Close(errChannelMoved)
	}
}

// countSegment counts a segment for the trial unless it has arrived over UDP. A throttled channel completes segments too
// rarely, so its watchdog counts its packets instead. remainingBytes have not arrived.
func (s *channelSelector) countSegment(byteCount int, remainingBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isCurrentUsable() {
		s.addSampleLocked(trialSample{time: time.Now(), byteCount: byteCount, remainingBytes: remainingBytes})
	}
}

// countPackets counts what source has received between two of its statuses.
func (s *channelSelector) countPackets(source *channel, previous, latest datagram.ClientStatus) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.nodeLimitedBytes += latest.NodeLimitedBytes - previous.NodeLimitedBytes
	if s.current == source && latest.ContentBytes > previous.ContentBytes {
		s.addSampleLocked(trialSample{
			time: time.Now(), byteCount: int(latest.ContentBytes - previous.ContentBytes), nodeLimitedBytes: int(latest.NodeLimitedBytes - previous.NodeLimitedBytes),
			remainingBytes: source.owner.remainingBytes.Load(), isUDP: true, isPoliced: latest.IsPoliced,
		})
	}
}

// addSampleLocked compares the transports, when a carrier may be throttling UDP.
func (s *channelSelector) addSampleLocked(sample trialSample) {
	switch s.trial.addSample(sample) {
	case switchToTCP:
		s.current.datagrams.Close(errUDPSlow)
	case switchToUDP:
		if errors.Is(s.failure, errUDPSlow) {
			s.failure, s.retryTime = nil, time.Time{}
		}
	case keepTransport:
	}
}
