// Package relay forwards a site's registry connections and counts their TCP payload, without root.
package relay

import (
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
)

// Counter counts the bytes that are written to it.
type Counter struct{ atomic.Int64 }

// Write implements io.Writer.
func (c *Counter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// Uplink sums the payload of all its endpoints. Down is the direction toward the site. The zero value is ready.
type Uplink struct{ Down, Up Counter }

// CountBytes returns the payload of both directions.
func (u *Uplink) CountBytes() int64 { return u.Down.Load() + u.Up.Load() }

// AddEndpoint returns an endpoint at listenAddress that leads to endpoint until ctx ends.
func (u *Uplink) AddEndpoint(ctx context.Context, listenAddress, endpoint string) (string, error) {
	listener, err := net.Listen("tcp", listenAddress)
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
func (u *Uplink) relayConnection(robot net.Conn, address string) {
	defer robot.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		_, _ = io.Copy(node, io.TeeReader(robot, &u.Up))
	}()
	_, _ = io.Copy(robot, io.TeeReader(node, &u.Down))
}
