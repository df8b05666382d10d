package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// SafeSegmentSize fits the minimum MTU of IPv6, which every tunnel provides. It costs 1% more bytes.
const SafeSegmentSize = 1220

// LimitSegmentSize applies SafeSegmentSize to an unconnected TCP socket. The limit holds in both directions, because the SYN announces it.
func LimitSegmentSize(socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_MAXSEG, SafeSegmentSize)
	})
	return errors.Join(controlErr, err)
}
