package transport

import (
	"context"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
)

// SendHeartbeats calls send whenever the connection of the request that ctx belongs to has sent nothing for
// heartbeatInterval. A heartbeat needs no reply, so it costs about half as much as the client's ping that it
// prevents. Unlike a TCP keepalive, it stops when this process or a proxy hangs. SendHeartbeats returns the first
// error of send, or the cause of ctx.
func SendHeartbeats(ctx context.Context, send func() error) error {
	for delay := heartbeatInterval; ; {
		if err := notify.Sleep(ctx, delay); err != nil {
			return err
		}
		if delay = heartbeatInterval - getSendIdleTime(ctx); delay > 0 {
			continue
		}
		if err := send(); err != nil {
			return err
		}
		delay = heartbeatInterval
	}
}

// idleTimer is a connection that knows the time since it last sent data.
type idleTimer interface{ getSendIdleTime() time.Duration }

// getSendIdleTime returns heartbeatInterval if the connection of ctx is no idleTimer.
func getSendIdleTime(ctx context.Context) time.Duration {
	if connection, found := ctx.Value(socketKey{}).(idleTimer); found {
		return connection.getSendIdleTime()
	}
	return heartbeatInterval
}

func (s *Socket) getSendIdleTime() time.Duration {
	info, err := ReadTCPInfo(s.TCPConn)
	if err != nil {
		return 0 // The socket is closed.
	}
	return time.Duration(info.Last_data_sent) * time.Millisecond
}
