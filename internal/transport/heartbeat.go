package transport

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
)

// heartbeatHeader holds the seconds between the heartbeats that a client needs.
const heartbeatHeader = "Wisp-Heartbeat"

type heartbeatIntervalKey struct{}

// RequestHeartbeats asks for a heartbeat in every interval, unless that is zero.
func RequestHeartbeats(header http.Header, interval time.Duration) {
	if interval > 0 {
		header.Set(heartbeatHeader, strconv.Itoa(int(interval.Seconds())))
	}
}

// ComputePingInterval returns the silence after which a client pings, given the argument of RequestHeartbeats.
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

// SendHeartbeats calls send whenever the connection of the request that ctx belongs to has sent nothing for
// MaxHeartbeatInterval. A requested interval applies regardless of other traffic, which a load balancer may deliver
// to other clients. A heartbeat needs no reply, so it costs about half as much as the client's ping that it
// prevents. Unlike a TCP keepalive, it stops when this process or a proxy hangs. SendHeartbeats returns the first
// error of send, or the cause of ctx.
func SendHeartbeats(ctx context.Context, send func() error) error {
	requestedInterval, isRequested := ctx.Value(heartbeatIntervalKey{}).(time.Duration)
	interval := cmp.Or(requestedInterval, MaxHeartbeatInterval)
	for delay := interval; ; {
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		if delay = interval - getSendIdleTime(ctx); delay > 0 && !isRequested {
			continue
		}
		if err := send(); err != nil {
			return err
		}
		delay = interval
	}
}

// idleTimer is a connection that knows the time since it last sent data.
type idleTimer interface{ getSendIdleTime() time.Duration }

// getSendIdleTime returns MaxHeartbeatInterval if the connection of ctx is no idleTimer.
func getSendIdleTime(ctx context.Context) time.Duration {
	if connection, found := ctx.Value(socketKey{}).(idleTimer); found {
		return connection.getSendIdleTime()
	}
	return MaxHeartbeatInterval
}

func (s *Socket) getSendIdleTime() time.Duration {
	info, err := ReadTCPInfo(s.TCPConn)
	if err != nil {
		return 0 // The socket is closed.
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}
