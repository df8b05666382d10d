package protocol

import (
	"errors"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// minUplinkRoundTrip separates uplinks from local networks, which need no tuning.
const minUplinkRoundTrip = 100 * time.Millisecond

// ParallelHeader on a response asks the client to spread its range requests over several connections,
// because the registry's congestion control takes random loss for congestion.
const ParallelHeader = "Wisp-Parallel"

// ExpectedRateHeader on a request states the bytes per second of the site's previous download, or zero.
const ExpectedRateHeader = "Wisp-Rate"

// IsUplink reports whether connection has the round-trip time of a cellular or satellite link.
func IsUplink(connection *net.TCPConn) bool {
	info, err := ReadTCPInfo(connection)
	return err == nil && convertMicroseconds(info.Min_rtt) >= minUplinkRoundTrip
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

// newDownloadHandler adapts the connections on which next serves ReadPart to their uplinks: it paces them
// under BBR, and otherwise sets ParallelHeader.
func newDownloadHandler(next http.Handler) http.Handler {
	var pacers pacerSet
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch socket := GetSocket(request.Context()); {
		case request.URL.Path != ReadPart.Path || socket == nil || !IsUplink(socket.TCPConn):
		case hasBBR(socket.TCPConn):
			expectedRate, _ := strconv.ParseUint(request.Header.Get(ExpectedRateHeader), 10, 32) // It is only a hint.
			pacers.activatePacer(request.Context(), socket.TCPConn, expectedRate)
		default:
			writer.Header().Set(ParallelHeader, "1")
		}
		next.ServeHTTP(writer, request)
	})
}

func convertMicroseconds(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }
