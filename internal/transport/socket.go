package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// packetHeaderSize is the size of IPv4 and TCP headers with timestamps. IPv6 adds ipv6ExtraHeaderSize.
	packetHeaderSize, ipv6ExtraHeaderSize = 52, 20
	// maxRetransmissionInterval replaces the kernel's 120 s, so that data which waited during an outage arrives soon
	// after it. The kernel would then give up after a minute, which unacknowledgedDataTimeout extends.
	maxRetransmissionInterval = 5 * time.Second
	unacknowledgedDataTimeout = 2 * time.Minute
)

// Socket is a connection that Listen accepted.
type Socket struct {
	*net.TCPConn
	// IsOverLimit means that the server should ask the client to retry later, and close the connection.
	IsOverLimit bool

	bursts      burstPacer
	slots       chan struct{}
	releaseSlot func()
	mutex       sync.Mutex
	ipByteCount int64
	receiveTime time.Time
	// RestartAfterIdle sets hasIdleLimit only before the first download.
	hasIdleLimit, hasDownloaded bool

	// channel is the latest datagram channel, or nil. datagramByteCount has the IP bytes of all of them.
	channel           atomic.Pointer[socketChannel]
	datagramByteCount atomic.Int64
}

type socketKey struct{}

// GetSocket returns the connection of the request that ctx belongs to, or nil if Listen did not accept it.
func GetSocket(ctx context.Context) *Socket {
	socket, _ := ctx.Value(socketKey{}).(*Socket)
	return socket
}

// WithoutSocket hides the connection of ctx, which carries the requests of many clients.
func WithoutSocket(ctx context.Context) context.Context {
	return context.WithValue(ctx, socketKey{}, nil)
}

func withSocket(ctx context.Context, connection net.Conn) context.Context {
	if tlsConnection, isTLS := connection.(*tls.Conn); isTLS {
		connection = tlsConnection.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, connection)
}

// isNodeBusy reports that half of the listener's connections are in use. The rest is not for stripes.
func (s *Socket) isNodeBusy() bool { return len(s.slots) > cap(s.slots)/2 }

// CountIPBytes returns the IP bytes sent and received so far, retransmissions and datagrams included, and whether s is open.
func (s *Socket) CountIPBytes() (byteCount int64, isOpen bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	info, err := ReadTCPInfo(s.TCPConn)
	if err == nil {
		s.receiveTime = time.Now().Add(-time.Duration(info.Last_data_recv) * time.Millisecond)
		s.ipByteCount = int64(info.Bytes_sent+info.Bytes_received) + s.getHeaderSize()*(int64(info.Segs_in)+int64(info.Segs_out))
	}
	return s.ipByteCount + s.datagramByteCount.Load(), err == nil
}

func (s *Socket) getHeaderSize() int64 {
	if s.RemoteAddr().(*net.TCPAddr).IP.To4() == nil {
		return packetHeaderSize + ipv6ExtraHeaderSize
	}
	return packetHeaderSize
}

// GetLastReceiveTime returns when the last data before the latest CountIPBytes arrived. An acknowledgment does not
// count, because it may come from a proxy.
func (s *Socket) GetLastReceiveTime() time.Time {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if channel := s.channel.Load(); channel != nil && channel.GetReportTime().After(s.receiveTime) {
		return channel.GetReportTime()
	}
	return s.receiveTime
}

// Close records the final byte count and closes the connection.
func (s *Socket) Close() error {
	defer s.releaseSlot()
	s.CountIPBytes()
	return s.TCPConn.Close()
}

// limitRetransmissionInterval has no effect before Linux 6.15, where the client's ping ends the wait instead.
func limitRetransmissionInterval(descriptor int, roundTrip time.Duration) {
	interval := min(max(maxRetransmissionInterval, 4*roundTrip), unacknowledgedDataTimeout)
	if unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(interval.Milliseconds())) == nil {
		_ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(unacknowledgedDataTimeout.Milliseconds())) // The value is valid.
	}
}

// ReadTCPInfo returns the kernel's counters for connection.
func ReadTCPInfo(connection *net.TCPConn) (info *unix.TCPInfo, err error) {
	err = controlSocket(connection, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	return info, err
}

// ReadMinRoundTrip returns the round-trip time of connection without queueing, or zero if it is closed.
func ReadMinRoundTrip(connection *net.TCPConn) time.Duration {
	info, err := ReadTCPInfo(connection)
	if err != nil {
		return 0
	}
	return convertMicroseconds(info.Min_rtt)
}

// SetSocketOption sets an integer option of connection.
func SetSocketOption(connection *net.TCPConn, level, option, value int) error {
	return controlSocket(connection, func(descriptor int) error { return unix.SetsockoptInt(descriptor, level, option, value) })
}

func controlSocket(connection *net.TCPConn, operation func(descriptor int) error) error {
	raw, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { err = operation(int(descriptor)) })
	return errors.Join(controlErr, err)
}

func hasBBR(connection *net.TCPConn) bool {
	var name string
	err := controlSocket(connection, func(descriptor int) (err error) {
		name, err = unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION)
		return err
	})
	return err == nil && strings.HasPrefix(name, "bbr")
}

func convertMicroseconds(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }
