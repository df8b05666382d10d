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

func (c *Counter) copyBytes(output io.Writer, input io.Reader) {
	_, _ = io.Copy(output, io.TeeReader(input, c)) // Both sides detect a failure when their connections close.
}

// Uplink sums the payload of all its endpoints. Down is the direction toward the site. The zero value is ready.
type Uplink struct{ Down, Up Counter }

// CountBytes returns the payload of both directions.
func (u *Uplink) CountBytes() int64 { return u.Down.Load() + u.Up.Load() }

// AddEndpoint returns an endpoint at listenAddress that leads to endpoint until ctx ends.
func (u *Uplink) AddEndpoint(ctx context.Context, listenAddress, endpoint string) (string, error) {
	return Listen(ctx, listenAddress, func(robot net.Conn) { ForwardConnection(robot, endpoint, u.Up.copyBytes, u.Down.copyBytes) })
}

// Listen returns an endpoint at listenAddress that accepts connections until ctx ends. It calls handle on a new
// goroutine for each connection, and closes the connection when handle returns.
func Listen(ctx context.Context, listenAddress string, handle func(robot net.Conn)) (string, error) {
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
			go func() {
				defer robot.Close()
				handle(robot)
			}()
		}
	}()
	return "https://" + listener.Addr().String(), nil
}

// ForwardConnection connects robot to endpoint, with one copy function for each direction. It returns when
// copyDown does. The caller then closes robot, which also closes the connection to endpoint.
func ForwardConnection(robot net.Conn, endpoint string, copyUp, copyDown func(io.Writer, io.Reader)) {
	node, err := net.Dial("tcp", strings.TrimPrefix(endpoint, "https://"))
	if err != nil {
		return
	}
	go func() {
		defer node.Close()
		copyUp(node, robot)
	}()
	copyDown(robot, node)
}
