package transport

import (
	"bytes"
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// minChannelPushBytes is where a channel's smaller headers pay for its ping, its reports and the message that names the push.
const minChannelPushBytes = 24 << 10

var errChannelReplaced = errors.New("the client has replaced its datagram channel")

// pushCount numbers the protocol.ChannelParts of this process.
var pushCount atomic.Uint64

// socketChannel is the datagram channel of a Socket.
type socketChannel struct {
	*datagram.Channel
	id protocol.ChannelID
}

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
	if err != nil {
		socket.replaceChannel(nil)
		return nil, err
	}
	socket.replaceChannel(&socketChannel{channel, options.GetChannelID()})
	return channel, nil
}

// CloseChannel closes the datagram channel of the connection of the request that ctx belongs to, if it has one.
func CloseChannel(ctx context.Context) {
	if socket := GetSocket(ctx); socket != nil {
		socket.replaceChannel(nil)
	}
}

func (s *Socket) replaceChannel(next *socketChannel) {
	if previous := s.channel.Swap(next); previous != nil {
		previous.Close(errChannelReplaced)
	}
}

// SendFrame sends frame and data, which must not change afterward, as one message of channel.
func SendFrame(channel *datagram.Channel, frame protocol.SegmentFrame, data []byte, followingBytes int64) error {
	frame.PathSegmentCount = uint8(min(channel.GetPathBytes()/protocol.SegmentSize+1, math.MaxUint8))
	var header bytes.Buffer
	_ = protocol.WriteFrame(&header, frame) // A Buffer never fails.
	return channel.SendMessage(header.Bytes(), data, followingBytes)
}

// HasReachableChannel reports whether a message would leave on the datagram channel of s at once. s may be nil.
func (s *Socket) HasReachableChannel() bool {
	return s.getReachableChannel() != nil
}

func (s *Socket) getReachableChannel() *socketChannel {
	if s != nil {
		if channel := s.channel.Load(); channel != nil && channel.IsReachable() {
			return channel
		}
	}
	return nil
}

// PushPlanParts moves the content of plan to the datagram channel of s, if that is reachable. Otherwise parts stay in plan,
// because TCP delivers them sooner than a channel that waits for a report, and FirstSegments are omitted.
// Parts below minChannelPushBytes stay too. s may be nil.
func (s *Socket) PushPlanParts(plan *protocol.PushedPlan) {
	first := plan.FirstSegments
	plan.FirstSegments = nil
	channel := s.getReachableChannel()
	if channel == nil {
		return
	}

	if first != nil {
		if pushID, err := pushContent(channel.Channel, first.Content, first.FollowingBytes); err == nil {
			plan.FirstSegments = &protocol.FirstSegments{
				Part: first.Part, PushID: pushID, SegmentCount: (len(first.Content) + protocol.SegmentSize - 1) / protocol.SegmentSize, ChannelID: channel.id,
			}
		}
	}

	parts := &plan.EarlyParts
	if plan.Response != nil {
		parts = &plan.Response.Parts
	}
	content := slices.Concat(*parts...)
	if len(content) < minChannelPushBytes {
		return
	}
	if pushID, err := pushContent(channel.Channel, content, 0); err == nil {
		plan.ChannelParts = &protocol.ChannelParts{ID: pushID, ChannelID: channel.id}
		for _, part := range *parts {
			plan.ChannelParts.Sizes = append(plan.ChannelParts.Sizes, uint32(len(part)))
		}
		*parts = nil
	}
}

// pushContent sends content in pieces of protocol.SegmentSize. followingBytes estimates what the client will request next.
func pushContent(channel *datagram.Channel, content []byte, followingBytes int64) (pushID uint64, _ error) {
	frame := protocol.SegmentFrame{ID: pushCount.Add(1), IsPushed: true}
	followingBytes += int64(len(content))
	for piece := range slices.Chunk(content, protocol.SegmentSize) {
		frame.Size, followingBytes = uint32(len(piece)), followingBytes-int64(len(piece))
		if err := SendFrame(channel, frame, piece, followingBytes); err != nil {
			return 0, err
		}
		frame.Index++
	}
	return frame.ID, nil
}
