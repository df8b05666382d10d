package transport

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

var errChannelReplaced = errors.New("the client has replaced its datagram channel")

// pushCount numbers the protocol.ChannelParts of this process.
var pushCount atomic.Uint64

// OpenChannel replaces the datagram channel of the connection of request. The new one ends with that connection.
func OpenChannel(listener *datagram.Listener, request *http.Request, options protocol.ChannelRequest) (*datagram.Channel, error) {
	socket := GetSocket(request.Context())
	if socket == nil || request.TLS == nil {
		return nil, errors.New("a datagram channel needs a TLS connection")
	}
	keys, err := datagram.ExportKeys(request.TLS, options.Salt)
	if err != nil {
		return nil, err
	}
	info, err := ReadTCPInfo(socket.TCPConn)
	if err != nil {
		return nil, err
	}

	lifetime, _ := GetConnectionLifetime(request.Context()) // A request that has a Socket has a lifetime.
	channel, err := listener.OpenChannel(lifetime, datagram.ChannelConfig{
		Keys: keys, Local: socket.LocalAddr().(*net.TCPAddr).AddrPort().Addr(), Remote: socket.RemoteAddr().(*net.TCPAddr).AddrPort().Addr(),
		Path: datagram.Path{
			MTU:          int(min(info.Snd_mss+uint32(socket.getHeaderSize()), info.Pmtu)),
			RoundTrip:    max(time.Duration(options.RoundTripMilliseconds)*time.Millisecond, MinUplinkRoundTrip),
			ExpectedRate: float64(options.ExpectedRate) / payloadFraction,
		},
		CountIPBytes: func(byteCount int) { socket.datagramByteCount.Add(int64(byteCount)) },
	})
	socket.replaceChannel(channel)
	return channel, err
}

// CloseChannel closes the datagram channel of the connection of the request that ctx belongs to, if it has one.
func CloseChannel(ctx context.Context) {
	if socket := GetSocket(ctx); socket != nil {
		socket.replaceChannel(nil)
	}
}

func (s *Socket) replaceChannel(next *datagram.Channel) {
	if previous := s.channel.Swap(next); previous != nil {
		previous.Close(errChannelReplaced)
	}
}

// SendFrame sends frame and data, which must not change afterward, as one message of channel.
func SendFrame(channel *datagram.Channel, frame protocol.SegmentFrame, data []byte, followingBytes int64) error {
	var header bytes.Buffer
	_ = protocol.WriteFrame(&header, frame) // A Buffer never fails.
	return channel.SendMessage(header.Bytes(), data, followingBytes)
}

// GetPushLimit returns how many bytes of parts may accompany a notification. Over TCP, they bypass the pacer. s may be nil.
func (s *Socket) GetPushLimit() int64 {
	if s != nil {
		if channel := s.channel.Load(); channel != nil && channel.GetReachability() != datagram.Unreachable {
			return protocol.MaxPushedBytes
		}
	}
	return protocol.MaxInlineBytes
}

// PushPlanParts moves the parts of plan to the datagram channel of s if PushParts takes them. s may be nil.
func (s *Socket) PushPlanParts(plan *protocol.PushedPlan) {
	parts := &plan.EarlyParts
	if plan.Response != nil {
		parts = &plan.Response.Parts
	}
	if plan.ChannelParts = s.PushParts(*parts); plan.ChannelParts != nil {
		*parts = nil
	}
}

// PushParts sends parts on the datagram channel of s, and returns what the client needs to find them. It returns nil if the
// caller should send them over TCP. s may be nil.
func (s *Socket) PushParts(parts [][]byte) *protocol.ChannelParts {
	if s == nil || len(parts) == 0 {
		return nil
	}
	channel, content := s.channel.Load(), slices.Concat(parts...)
	if channel == nil {
		return nil
	}
	isSmall := len(content) <= protocol.MaxInlineBytes // TCP then delivers it sooner than a channel that waits for a report.
	if reachability := channel.GetReachability(); reachability == datagram.Unreachable || (reachability == datagram.ReachableAfterReport && isSmall) {
		return nil
	}

	pushed := &protocol.ChannelParts{ID: pushCount.Add(1)}
	for _, part := range parts {
		pushed.Sizes = append(pushed.Sizes, uint32(len(part)))
	}
	frame, followingBytes := protocol.SegmentFrame{ID: pushed.ID, IsPushed: true}, len(content)
	for piece := range slices.Chunk(content, protocol.SegmentSize) {
		frame.Size, followingBytes = uint32(len(piece)), followingBytes-len(piece)
		if SendFrame(channel, frame, piece, int64(followingBytes)) != nil {
			return nil
		}
		frame.Index++
	}
	return pushed
}
