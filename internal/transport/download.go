package transport

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wisp-registry/wisp/internal/protocol"
)

// MinUplinkRoundTrip separates uplinks from local networks, which need no tuning.
const MinUplinkRoundTrip = 100 * time.Millisecond

// ParallelHeader on a response asks a client behind an uplink to use several connections, because the congestion
// control of the registry, or of a proxy in front of it, may take random loss for congestion.
const ParallelHeader = "Wisp-Parallel"

// LinkHeader on a ReadPart request carries a LinkHint.
const LinkHeader = "Wisp-Link"

// LinkHint describes the uplink of a client. It affects only the pacing of that client's downloads.
type LinkHint struct {
	// ExpectedRate is the bytes per second of the site's previous download, or zero.
	ExpectedRate uint64
	// GroupID is a random value that the connections of one download share.
	GroupID string
}

// String returns the value of LinkHeader.
func (h LinkHint) String() string { return strconv.FormatUint(h.ExpectedRate, 10) + " " + h.GroupID }

// parseLinkHint ignores an invalid rate.
func parseLinkHint(header string) LinkHint {
	rateText, groupID, _ := strings.Cut(header, " ")
	expectedRate, _ := strconv.ParseUint(rateText, 10, 32)
	return LinkHint{ExpectedRate: expectedRate, GroupID: groupID}
}

// IsUplink reports whether connection has the round-trip time of a cellular or satellite link.
func IsUplink(connection *net.TCPConn) bool {
	return ReadMinRoundTrip(connection) >= MinUplinkRoundTrip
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

// newDownloadHandler paces the ReadPart responses of next that cross an uplink. It sets ParallelHeader unless they
// do so under BBR.
func newDownloadHandler(next http.Handler) http.Handler {
	var pacers pacerSet
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		ctx := request.Context()
		if socket := GetSocket(ctx); request.URL.Path == protocol.ReadPart.Path && socket != nil {
			isUplink := IsUplink(socket.TCPConn)
			if !isUplink || !hasBBR(socket.TCPConn) {
				writer.Header().Set(ParallelHeader, "1")
			}
			if isUplink {
				pacer := pacers.getPacer(ctx, socket.TCPConn, parseLinkHint(request.Header.Get(LinkHeader)))
				writer = &pacedWriter{writer, func(byteCount int) error { return pacer.waitForTurn(ctx, socket.TCPConn, byteCount) }}
			}
		}
		next.ServeHTTP(writer, request)
	})
}

// pacedWriter calls waitForTurn before it writes each pacedWriteSize bytes.
type pacedWriter struct {
	http.ResponseWriter
	waitForTurn func(byteCount int) error
}

// Write implements io.Writer.
func (w *pacedWriter) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, pacedWriteSize) {
		if err := w.waitForTurn(len(chunk)); err != nil {
			return writtenCount, err
		}
		count, err := w.ResponseWriter.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

// Unwrap supports http.ResponseController.
func (w *pacedWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func convertMicroseconds(count uint32) time.Duration { return time.Duration(count) * time.Microsecond }
