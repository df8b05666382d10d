package protocol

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
		if delay = heartbeatInterval - getSendIdleTime(GetSocket(ctx)); delay > 0 {
			continue
		}
		if err := send(); err != nil {
			return err
		}
		delay = heartbeatInterval
	}
}

// getSendIdleTime returns the time since socket last sent data, or heartbeatInterval if that is unknown.
func getSendIdleTime(socket *Socket) time.Duration {
	if socket != nil {
		if info, err := ReadTCPInfo(socket.TCPConn); err == nil {
			return time.Duration(info.Last_data_sent) * time.Millisecond
		}
	}
	return heartbeatInterval
}
