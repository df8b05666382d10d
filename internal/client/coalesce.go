package client

import (
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	// coalescingDelay is how long a partial packet waits for further writes on an uplink.
	coalescingDelay = 10 * time.Millisecond
	// windowUpdateDelay replaces it while the packet has only WINDOW_UPDATE frames. Credits limit a download long
	// before HTTP/2's flow control does.
	windowUpdateDelay = time.Second
	// net/http sends one write of WINDOW_UPDATE frames during each read of at least windowUpdateThreshold bytes.
	windowUpdateThreshold = 4 << 10
)

// coalescingConnection combines the small frames of HTTP/2 into fewer packets. Each packet costs its headers,
// and its loss delays all later requests by at least a round trip.
type coalescingConnection struct {
	*net.TCPConn
	mutex sync.Mutex
	// corkTime is when the oldest unsent write began, or zero.
	corkTime time.Time
	// urgentWriteCount counts the unsent writes other than window updates.
	urgentWriteCount int
	timer            *time.Timer
}

// coalesceWrites returns socket itself unless it crosses an uplink.
func coalesceWrites(socket *net.TCPConn) net.Conn {
	if !transport.IsUplink(socket) {
		return socket
	}
	// An early loss delays the kernel's tuning of the receive buffer. A high watermark grows the buffer at once
	// and, unlike SO_RCVBUF, is not limited to net.core.rmem_max.
	for _, lowWatermark := range []int{2 << 20, 1} {
		_ = transport.SetSocketOption(socket, unix.SOL_SOCKET, unix.SO_RCVLOWAT, lowWatermark) // Write reports a closed socket.
	}
	return newCoalescingConnection(socket)
}

func newCoalescingConnection(socket *net.TCPConn) *coalescingConnection {
	c := &coalescingConnection{TCPConn: socket}
	c.timer = time.AfterFunc(time.Hour, c.flushIfDue)
	c.timer.Stop()
	return c
}

// Write implements net.Conn.
func (c *coalescingConnection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	if c.corkTime.IsZero() {
		c.corkTime = time.Now()
		c.setCork(1)
	}
	if c.urgentWriteCount++; c.urgentWriteCount == 1 {
		c.timer.Reset(coalescingDelay)
	}
	c.mutex.Unlock()
	return c.TCPConn.Write(data)
}

func (c *coalescingConnection) flushIfDue() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if delay := windowUpdateDelay - time.Since(c.corkTime); c.urgentWriteCount == 0 && delay > 0 {
		c.timer.Reset(delay)
		return
	}
	c.corkTime, c.urgentWriteCount = time.Time{}, 0
	c.setCork(0)
}

func (c *coalescingConnection) setCork(value int) {
	_ = transport.SetSocketOption(c.TCPConn, unix.IPPROTO_TCP, unix.TCP_CORK, value) // Write reports a closed socket.
}

// deferWindowUpdates returns a reader of body, a response on stream, whose window updates wait for the next other write.
func deferWindowUpdates(stream net.Conn, body io.Reader) io.Reader {
	if connection, isCoalescing := stream.(*coalescingConnection); isCoalescing {
		return deferringReader{body, connection}
	}
	return body
}

type deferringReader struct {
	body       io.Reader
	connection *coalescingConnection
}

// Read implements io.Reader.
func (r deferringReader) Read(buffer []byte) (int, error) {
	count, err := r.body.Read(buffer)
	if c := r.connection; count >= windowUpdateThreshold {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.urgentWriteCount = max(c.urgentWriteCount-1, 0)
	}
	return count, err
}
