package demo

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
)

// uplink relays a site's registry connections and counts their TCP payload in both directions.
type uplink struct{ byteCount atomic.Int64 }

// Write implements io.Writer by counting.
func (u *uplink) Write(data []byte) (int, error) {
	u.byteCount.Add(int64(len(data)))
	return len(data), nil
}

// addEndpoint returns a loopback endpoint that leads to endpoint until ctx ends.
func (u *uplink) addEndpoint(ctx context.Context, endpoint string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			robot, err := listener.Accept()
			if err != nil {
				return
			}
			go u.relayConnection(robot, strings.TrimPrefix(endpoint, "https://"))
		}
	}()
	return "https://" + listener.Addr().String(), nil
}

// relayConnection closes both sides when either fails, which is how they learn of the failure.
func (u *uplink) relayConnection(robot net.Conn, address string) {
	defer robot.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, io.TeeReader(robot, u))
	}()
	_, _ = io.Copy(robot, io.TeeReader(node, u))
}
