package client

import (
	"net"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/transport"
)

// coalescingDelay is how long a partial packet waits for further writes on an uplink.
const coalescingDelay = 10 * time.Millisecond

// coalescingConnection combines the small frames of HTTP/2 into fewer packets. Each packet costs its headers,
// and its loss delays all later requests by at least a round trip.
type coalescingConnection struct {
	*net.TCPConn
	mutex    sync.Mutex
	isCorked bool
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
	return &coalescingConnection{TCPConn: socket}
}

// Write implements net.Conn.
func (c *coalescingConnection) Write(data []byte) (int, error) {
	if c.setCork(true) {
		time.AfterFunc(coalescingDelay, func() { c.setCork(false) })
	}
	return c.TCPConn.Write(data)
}

func (c *coalescingConnection) setCork(isCorked bool) (isChanged bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isCorked == isCorked {
		return false
	}
	value := 0
	if c.isCorked = isCorked; isCorked {
		value = 1
	}
	_ = transport.SetSocketOption(c.TCPConn, unix.IPPROTO_TCP, unix.TCP_CORK, value) // Write reports a closed socket.
	return true
}
