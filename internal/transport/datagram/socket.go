package datagram

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// socketBufferSize holds what is in flight while the process is paused.
	socketBufferSize = 4 << 20
	// A batch is below the limits of UDP_SEGMENT, which are 64 datagrams and 64 KiB.
	maxBatchCount = 40
	maxBatchSize  = maxBatchCount * maxMTU
	// readBatchCount reports are received with one system call.
	readBatchCount = 32
)

// nodeSocket is one of a node's UDP sockets. Its system calls never block, so they bypass the Go scheduler, which would
// otherwise pass the core to another thread during each. It is safe for concurrent use.
type nodeSocket struct {
	*net.UDPConn
	raw    syscall.RawConn
	isIPv6 bool
	// lacksSegmentation is set once the kernel has refused UDP_SEGMENT.
	lacksSegmentation atomic.Bool
}

// openSockets returns 1 to maxCount sockets at address, among which the kernel divides the clients. The first one
// sets SO_REUSEPORT only after it has bound the port, so that a port in use is still an error.
func openSockets(ctx context.Context, address string, maxCount int) (sockets []*nodeSocket, _ error) {
	for config := new(net.ListenConfig); len(sockets) < maxCount; {
		socket, err := openSocket(ctx, config, address)
		if err != nil && len(sockets) == 0 {
			return nil, err
		}
		if err != nil {
			break // The kernel does not share the port.
		}
		if sockets = append(sockets, socket); len(sockets) == 1 && sharePort(socket.raw) != nil {
			break
		}
		config.Control, address = func(_, _ string, raw syscall.RawConn) error { return sharePort(raw) }, socket.LocalAddr().String()
	}
	return sockets, nil
}

func sharePort(raw syscall.RawConn) error {
	return setSocketOption(raw, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
}

func setSocketOption(raw syscall.RawConn, level, option, value int) (err error) {
	controlErr := raw.Control(func(descriptor uintptr) { err = unix.SetsockoptInt(int(descriptor), level, option, value) })
	return errors.Join(controlErr, err)
}

// socketBuffer has the options that set the size of a buffer with and without CAP_NET_ADMIN, and the sysctl that limits the latter.
type socketBuffer struct {
	forcedOption, option int
	sysctl               string
	warning              *sync.Once
}

var (
	receiveBuffer = socketBuffer{unix.SO_RCVBUFFORCE, unix.SO_RCVBUF, "net.core.rmem_max", new(sync.Once)}
	sendBuffer    = socketBuffer{unix.SO_SNDBUFFORCE, unix.SO_SNDBUF, "net.core.wmem_max", new(sync.Once)}
)

// setBufferSize warns, once, if the kernel has silently limited size. The default limit is 208 KiB before Linux 6.18.
func setBufferSize(raw syscall.RawConn, buffer socketBuffer, size int) error {
	if setSocketOption(raw, unix.SOL_SOCKET, buffer.forcedOption, size) == nil {
		return nil
	}
	if err := setSocketOption(raw, unix.SOL_SOCKET, buffer.option, size); err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) {
		if actual, err := unix.GetsockoptInt(int(descriptor), unix.SOL_SOCKET, buffer.option); err == nil && actual/2 < size { // The kernel doubles it.
			buffer.warning.Do(func() {
				slog.Warn("a UDP socket buffer is small, so a pause of this process repeats bytes: raise the sysctl", "sysctl", buffer.sysctl, "expected", size, "actual", actual/2)
			})
		}
	})
}

// openSocket forbids fragmentation, and makes the kernel ignore ICMP messages about the path's MTU.
func openSocket(ctx context.Context, config *net.ListenConfig, address string) (*nodeSocket, error) {
	connection, err := config.ListenPacket(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	s := &nodeSocket{UDPConn: connection.(*net.UDPConn)}
	if s.raw, err = s.SyscallConn(); err == nil {
		s.isIPv6 = setSocketOption(s.raw, unix.IPPROTO_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE) == nil
		err = errors.Join(setSocketOption(s.raw, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE),
			setBufferSize(s.raw, receiveBuffer, socketBufferSize), setBufferSize(s.raw, sendBuffer, socketBufferSize))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return s, nil
}

// socketAddress holds a sockaddr_in or a sockaddr_in6.
type socketAddress struct{ unix.RawSockaddrInet6 }

func (a *socketAddress) getIPv4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(a))
}

// getPortBytes returns the port, which both families keep at one offset and in network order.
func (a *socketAddress) getPortBytes() []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

func (a *socketAddress) decode() netip.AddrPort {
	address := netip.AddrFrom16(a.Addr)
	if a.Family == unix.AF_INET {
		address = netip.AddrFrom4(a.getIPv4().Addr)
	}
	return netip.AddrPortFrom(address, binary.BigEndian.Uint16(a.getPortBytes()))
}

func (a *socketAddress) encode(address netip.AddrPort, isIPv6 bool) {
	if *a = (socketAddress{}); isIPv6 {
		a.Family, a.Addr = unix.AF_INET6, address.Addr().As16()
	} else {
		a.Family, a.getIPv4().Addr = unix.AF_INET, address.Addr().As4()
	}
	binary.BigEndian.PutUint16(a.getPortBytes(), address.Port())
}

// setMessage points header to address and, through vector, to data.
func setMessage(header *unix.Msghdr, address *socketAddress, vector *unix.Iovec, data []byte) {
	vector.Base, header.Iov = &data[0], vector
	vector.SetLen(len(data))
	header.SetIovlen(1)
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(address)), unix.SizeofSockaddrInet6
}

// inputBatch holds the arguments and results of recvmmsg.
type inputBatch struct {
	messages [readBatchCount]struct {
		header unix.Msghdr
		size   uint32
	}
	vectors [readBatchCount]unix.Iovec
	sources [readBatchCount]socketAddress
	buffers [readBatchCount][maxMTU]byte
	count   int
}

func newInputBatch() *inputBatch {
	b := &inputBatch{}
	for index := range b.messages {
		setMessage(&b.messages[index].header, &b.sources[index], &b.vectors[index], b.buffers[index][:])
	}
	return b
}

// receiveDatagrams replaces the content of b, and reports whether it has any.
func (b *inputBatch) receiveDatagrams(descriptor uintptr) bool {
	count, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, descriptor, uintptr(unsafe.Pointer(&b.messages)), readBatchCount, unix.MSG_DONTWAIT, 0, 0)
	if b.count = int(count); errno != 0 {
		b.count = 0
	}
	return b.count > 0
}

func (b *inputBatch) getDatagram(index int) (datagram []byte, source netip.AddrPort) {
	return b.buffers[index][:b.messages[index].size], b.sources[index].decode()
}

// outputBatch holds the buffers and the arguments of sendmsg.
type outputBatch struct {
	header      unix.Msghdr
	vector      unix.Iovec
	destination socketAddress
	control     []byte
	errno       syscall.Errno
	// trySend reports whether the socket's buffer had room. runSend is the same without the result.
	trySend   func(descriptor uintptr) bool
	runSend   func(descriptor uintptr)
	plaintext [maxMTU]byte
	sealed    [maxBatchSize]byte
}

var outputBatches = sync.Pool{New: func() any {
	b := &outputBatch{}
	b.trySend = func(descriptor uintptr) bool {
		_, _, b.errno = unix.RawSyscall(unix.SYS_SENDMSG, descriptor, uintptr(unsafe.Pointer(&b.header)), unix.MSG_DONTWAIT)
		return b.errno != unix.EAGAIN
	}
	b.runSend = func(descriptor uintptr) { b.trySend(descriptor) }
	return b
}}

// sendDatagrams sends the datagrams in data, which have segmentSize bytes except for the last. source is the result of
// encodeSource. A failure is a loss.
func (s *nodeSocket) sendDatagrams(b *outputBatch, data []byte, segmentSize int, source []byte, destination netip.AddrPort) {
	b.destination.encode(destination, s.isIPv6)
	if b.control = append(b.control[:0], source...); len(data) > segmentSize && !s.lacksSegmentation.Load() {
		b.control = appendSegmentSize(b.control, segmentSize)
		if s.sendMessage(b, data); b.errno == 0 {
			return
		}
		if b.control = b.control[:len(source)]; b.errno == unix.EIO { // The interface computes no checksums.
			s.lacksSegmentation.Store(true)
		}
	}
	for ; len(data) > 0; data = data[min(segmentSize, len(data)):] {
		s.sendMessage(b, data[:min(segmentSize, len(data))])
	}
}

// sendMessage sets b.errno. It takes the socket's write lock, and waits, only if the socket's buffer is full.
func (s *nodeSocket) sendMessage(b *outputBatch, data []byte) {
	setMessage(&b.header, &b.destination, &b.vector, data)
	b.header.Control = &b.control[0]
	b.header.SetControllen(len(b.control))
	if s.raw.Control(b.runSend) == nil && b.errno == unix.EAGAIN {
		_ = s.raw.Write(b.trySend) // It fails only once the socket is closed.
	}
}

// encodeSource selects the address that the client has dialed, which a socket on all interfaces might not use.
func encodeSource(source netip.Addr) []byte {
	if source.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: source.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: source.As16()})
}

func appendSegmentSize(control []byte, segmentSize int) []byte {
	start := len(control)
	control = append(control, make([]byte, unix.CmsgSpace(2))...)
	header := (*unix.Cmsghdr)(unsafe.Pointer(&control[start]))
	header.Level, header.Type = unix.IPPROTO_UDP, unix.UDP_SEGMENT
	header.SetLen(unix.CmsgLen(2))
	binary.NativeEndian.PutUint16(control[start+unix.CmsgLen(0):], uint16(segmentSize))
	return control
}
