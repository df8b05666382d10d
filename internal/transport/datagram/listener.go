package datagram

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socketBufferSize is a request, which net.core.rmem_max and wmem_max limit.
const socketBufferSize = 4 << 20

// Listener is the UDP socket that all channels of a node share. It answers no datagram that is not authenticated.
// It is safe for concurrent use.
type Listener struct {
	socket *net.UDPConn
	raw    syscall.RawConn
	isIPv6 bool
	// channels maps each channel ID to its *Channel.
	channels sync.Map
	// lacksSegmentation is set once the kernel has refused UDP_SEGMENT.
	lacksSegmentation atomic.Bool
}

// Listen receives reports at address until Close is called.
func Listen(ctx context.Context, address string) (*Listener, error) {
	connection, err := new(net.ListenConfig).ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	listener := &Listener{socket: connection.(*net.UDPConn)}
	if err := listener.configureSocket(); err != nil {
		return nil, errors.Join(fmt.Errorf("configure the UDP socket at %s: %w", address, err), connection.Close())
	}
	go listener.readReports()
	return listener, nil
}

// configureSocket forbids fragmentation, and makes the kernel ignore ICMP messages about the path's MTU.
func (l *Listener) configureSocket() (err error) {
	if l.raw, err = l.socket.SyscallConn(); err != nil {
		return err
	}
	controlErr := l.raw.Control(func(descriptor uintptr) {
		l.isIPv6 = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE) == nil
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	})
	return errors.Join(controlErr, err, l.socket.SetReadBuffer(socketBufferSize), l.socket.SetWriteBuffer(socketBufferSize))
}

// Close closes the socket and all channels.
func (l *Listener) Close() error {
	for _, channel := range l.channels.Range {
		channel.(*Channel).Close(net.ErrClosed)
	}
	return l.socket.Close()
}

func (l *Listener) readReports() {
	for buffer := make([]byte, maxMTU); ; {
		size, source, err := l.socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil || size < channelIDSize {
			continue
		}
		if channel, found := l.channels.Load(binary.BigEndian.Uint32(buffer)); found {
			channel.(*Channel).handleDatagram(buffer[channelIDSize:size], source)
		}
	}
}

// sendBatch sends the datagrams in data, which have segmentSize bytes except for the last. A failure is a loss.
func (l *Listener) sendBatch(data []byte, segmentSize int, source netip.Addr, destination netip.AddrPort) {
	control := encodeSource(source)
	if len(data) > segmentSize && !l.lacksSegmentation.Load() {
		err := l.sendMessage(data, appendSegmentSize(control, segmentSize), destination)
		if err == nil {
			return
		}
		if errors.Is(err, unix.EIO) { // The interface computes no checksums.
			l.lacksSegmentation.Store(true)
		}
	}
	for ; len(data) > 0; data = data[min(segmentSize, len(data)):] {
		_ = l.sendMessage(data[:min(segmentSize, len(data))], control, destination)
	}
}

// sendMessage avoids the write lock of the socket, which would serialize all channels, unless the socket's buffer is full.
func (l *Listener) sendMessage(data, control []byte, destination netip.AddrPort) (err error) {
	var address unix.Sockaddr = &unix.SockaddrInet6{Port: int(destination.Port()), Addr: destination.Addr().As16()}
	if !l.isIPv6 {
		address = &unix.SockaddrInet4{Port: int(destination.Port()), Addr: destination.Addr().As4()}
	}
	if controlErr := l.raw.Control(func(descriptor uintptr) { err = unix.Sendmsg(int(descriptor), data, control, address, 0) }); controlErr != nil {
		return controlErr
	}
	if errors.Is(err, unix.EAGAIN) {
		_, _, err = l.socket.WriteMsgUDPAddrPort(data, control, destination)
	}
	return err
}

// encodeSource selects the address that the client has dialed, which a socket on all interfaces might not use.
func encodeSource(source netip.Addr) []byte {
	if source.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
}

func appendSegmentSize(control []byte, segmentSize int) []byte {
	message := make([]byte, unix.CmsgSpace(2))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&message[0]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(message[unix.CmsgLen(0):], uint16(segmentSize))
	return append(control, message...)
}
