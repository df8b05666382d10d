package transport

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// heartbeatHeader holds the seconds between the heartbeats that a client needs.
const heartbeatHeader = "Wisp-Heartbeat"

const (
	// datagramHeartbeatInterval also keeps a NAT's UDP mapping, so that a small update leaves at once.
	datagramHeartbeatInterval = 58 * time.Second
	minOverdueTime            = time.Second
)

type heartbeatIntervalKey struct{}

// RequestHeartbeats asks for a heartbeat in every interval, unless that is zero.
func RequestHeartbeats(header http.Header, interval time.Duration) {
	if interval > 0 {
		header.Set(heartbeatHeader, strconv.Itoa(int(interval.Seconds())))
	}
}

// ComputePingInterval returns the silence after which a client pings, given the interval of its heartbeats, or zero.
func ComputePingInterval(interval time.Duration) time.Duration {
	return cmp.Or(interval, MaxHeartbeatInterval) + maxHeartbeatDelay
}

func withRequestedHeartbeats(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if seconds, err := strconv.ParseUint(request.Header.Get(heartbeatHeader), 10, 16); err == nil {
			interval := min(max(time.Duration(seconds)*time.Second, MinHeartbeatInterval), MaxHeartbeatInterval)
			request = request.WithContext(context.WithValue(request.Context(), heartbeatIntervalKey{}, interval))
		}
		next.ServeHTTP(writer, request)
	})
}

// Heartbeats keeps one site session open while it is idle. A heartbeat needs no reply, so it costs about half as much as the
// client's ping that it prevents, and a third of that as a datagram. Unlike a TCP keepalive, it stops when this process or a
// proxy hangs. The zero value suits a leader of release 3. It is safe for concurrent use.
type Heartbeats struct {
	// mode is a protocol.HeartbeatMode, and siteInterval the site's protocol.UplinkPolicy.HeartbeatInterval.
	mode         atomic.Uint32
	siteInterval atomic.Int64
	isWatching   atomic.Bool
}

// SetMode applies a protocol.LeaderMessage.Heartbeats, unless that is zero.
func (h *Heartbeats) SetMode(mode protocol.HeartbeatMode) {
	if mode != 0 {
		h.mode.Store(uint32(mode))
	}
}

// SetSiteInterval applies the interval that the leader has been told.
func (h *Heartbeats) SetSiteInterval(interval time.Duration) { h.siteInterval.Store(int64(interval)) }

// SelectHeartbeatInterval returns the longest silence of a session, given the argument of RequestHeartbeats and the site's
// setting. Either may be zero.
func SelectHeartbeatInterval(requestedInterval, siteInterval time.Duration) time.Duration {
	interval := cmp.Or(siteInterval, MaxHeartbeatInterval)
	return min(cmp.Or(requestedInterval, interval), interval)
}

// NewCheck returns a check that calls send whenever the connection of the request that its context belongs to has sent nothing
// for the interval, or sends a datagram instead. A requested interval applies regardless of other traffic, which a load balancer
// may deliver to other clients. It fails if send does.
func (h *Heartbeats) NewCheck(send func() error) notify.Check {
	var sendTime time.Time
	return func(ctx context.Context, watcher *notify.Watcher) (err error) {
		delay := MinHeartbeatInterval
		if sendTime.IsZero() {
			sendTime = time.Now()
		} else {
			delay, err = h.sendIfDue(ctx, time.Since(sendTime), func() error {
				defer func() { sendTime = time.Now() }()
				return send()
			})
		}
		watcher.WakeAfter(min(delay, datagramHeartbeatInterval)) // The settings may change.
		return err
	}
}

// sendIfDue takes the time since the last call of send, and returns the delay until the next heartbeat.
func (h *Heartbeats) sendIfDue(ctx context.Context, idleTime time.Duration, send func() error) (time.Duration, error) {
	requestedInterval, isRequested := ctx.Value(heartbeatIntervalKey{}).(time.Duration)
	mode, siteInterval := protocol.HeartbeatMode(h.mode.Load()), time.Duration(h.siteInterval.Load())
	if mode == 0 {
		siteInterval = 0
	}
	if !isRequested {
		idleTime = min(idleTime, getSendIdleTime(ctx))
	}

	socket := GetSocket(ctx)
	if channel := socket.selectHeartbeatChannel(mode == protocol.HeartbeatsOverUDP && !isRequested && siteInterval == 0); channel != nil {
		return channel.SendHeartbeatIfDue(datagramHeartbeatInterval, socket.isDeliveryOverdue()), nil
	}
	interval := SelectHeartbeatInterval(requestedInterval, siteInterval)
	if idleTime < interval {
		return interval - idleTime, nil
	}
	return interval, send()
}

// selectHeartbeatChannel returns the channel that carries the heartbeats of s, or nil. s may be nil.
func (s *Socket) selectHeartbeatChannel(isAllowed bool) *datagram.Channel {
	if s == nil {
		return nil
	}
	if channel := s.channel.Load(); channel != nil && channel.SetHeartbeats(isAllowed) {
		return channel.Channel
	}
	return nil
}

// WatchDelivery follows each message of the session. Datagram heartbeats do not show a leader that only its connection has
// been dropped, so it is told when a message is not acknowledged.
func (h *Heartbeats) WatchDelivery(ctx context.Context) {
	socket := GetSocket(ctx)
	if socket == nil || socket.channel.Load() == nil || h.isWatching.Swap(true) {
		return
	}
	time.AfterFunc(2*minOverdueTime+4*ReadMinRoundTrip(socket.TCPConn), func() {
		h.isWatching.Store(false)
		if channel := socket.channel.Load(); channel != nil && socket.isDeliveryOverdue() {
			channel.SendHeartbeatIfDue(0, true)
		}
	})
}

// isDeliveryOverdue reports whether a retransmission has gone unanswered.
func (s *Socket) isDeliveryOverdue() bool {
	info, err := ReadTCPInfo(s.TCPConn)
	return err == nil && info.Unacked > 0 && info.Retransmits > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond > minOverdueTime
}

// idleTimer is a connection that knows the time since it last sent data.
type idleTimer interface{ getSendIdleTime() time.Duration }

// getSendIdleTime returns MaxSiteHeartbeatInterval if the connection of ctx is no idleTimer.
func getSendIdleTime(ctx context.Context) time.Duration {
	if connection, found := ctx.Value(socketKey{}).(idleTimer); found {
		return connection.getSendIdleTime()
	}
	return MaxSiteHeartbeatInterval
}

func (s *Socket) getSendIdleTime() time.Duration {
	info, err := ReadTCPInfo(s.TCPConn)
	if err != nil {
		return 0 // The socket is closed.
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}
