package delivery

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// A client that has at most maxFinalBytes left to request may be at its last credit, because it divides those bytes into several.
const maxFinalBytes = 8 * protocol.SegmentSize

var (
	datagramBytesCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "wisp_registry_udp_segment_bytes_total", Help: "Bytes of segments sent to clients over UDP."})

	errStreamFailed = errors.New("the credit stream has failed")
)

// channelSender is the segmentSender of one stream of a datagram channel.
type channelSender struct {
	channel *datagram.Channel
	stream  *stream
}

// newChannelHandler returns the handler of protocol.OpenChannel. A channel occupies none of the node's request slots.
func (s *Service) newChannelHandler(router *access.Router) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		protocol.OpenChannel.NewHandler(func(_ context.Context, options protocol.ChannelRequest) (protocol.Empty, error) {
			return protocol.Empty{}, s.openChannel(router, request, options)
		}).ServeHTTP(writer, request)
	})
}

func (s *Service) openChannel(router *access.Router, request *http.Request, options protocol.ChannelRequest) error {
	switch {
	case s.config.Datagrams == nil:
		return protocol.Errorf(protocol.CodeNotFound, "this node does not use UDP")
	case len(options.Salt) == 0:
		transport.CloseChannel(request.Context())
		return nil
	case len(options.Salt) != protocol.ChannelSaltSize:
		return protocol.Errorf(protocol.CodeInvalid, "the salt of a channel has %d bytes, expected %d", len(options.Salt), protocol.ChannelSaltSize)
	}
	channel, err := transport.OpenChannel(s.config.Datagrams, request, options)
	if err != nil {
		return protocol.Errorf(protocol.CodeConflict, "open a datagram channel: %w", err)
	}

	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	context.AfterFunc(channel.GetLifetime(), cancel)
	credentials := request.Clone(ctx)
	go func() { channel.Close(s.serveChannel(router, credentials, channel)) }()
	return nil
}

// serveChannel serves one stream after another, and authorizes each as if request had just arrived. It always returns an error.
func (s *Service) serveChannel(router *access.Router, request *http.Request, channel *datagram.Channel) error {
	for input := bufio.NewReaderSize(channel, protocol.StreamSegments.MaxRequestSize); ; {
		frames, err := readFrames(input)
		if err != nil {
			return err
		}
		if err := s.serveChannelStream(router, request, channel, input, frames); err != nil {
			return err
		}
	}
}

func (s *Service) serveChannelStream(router *access.Router, request *http.Request, channel *datagram.Channel, input *bufio.Reader, frames []protocol.CreditFrame) error {
	channel.SetHasStream(true)
	defer channel.SetHasStream(false)
	if s.config.WatchAccess != nil {
		ctx, cancel := s.config.WatchAccess(request.Context(), request)
		defer cancel()
		request = request.WithContext(ctx)
	}
	principal, err := router.Authorize(request, protocol.StreamSegments.Scope)
	if err != nil {
		return err
	}

	ctx := access.WithPrincipal(request.Context(), principal)
	current := s.newStream(ctx)
	current.sender = channelSender{channel, current}
	return current.serveCredits(ctx, input, frames)
}

func (s channelSender) RequestTurn(transport.Rank, int) time.Duration {
	if s.channel.HasRoom(s.stream.wake) {
		return 0
	}
	return time.Hour
}

func (channelSender) LeaveQueue() {}

func (s channelSender) RecordLateCredit() { s.channel.RecordRequest() }

// SetRateLimit divides the limit among the site's robots that download separately.
func (s channelSender) SetRateLimit(bitsPerSecond int64) {
	if bitsPerSecond > 0 {
		bitsPerSecond /= s.stream.service.limitedChannels.countActive(s.stream.site, s.channel)
	}
	s.channel.SetRateLimit(bitsPerSecond)
}

// GetPermit returns nil, because the channel waits for its own turns.
func (channelSender) GetPermit() *transport.Permit { return nil }

func (s channelSender) SendFrame(frame protocol.SegmentFrame, segment []byte) error {
	followingBytes, unrequestedBytes := s.stream.countUnsentBytes()
	if unrequestedBytes > maxFinalBytes {
		followingBytes += unrequestedBytes
	}
	datagramBytesCounter.Add(float64(len(segment)))
	return transport.SendFrame(s.channel, frame, segment, followingBytes)
}

// CloseInput keeps the channel for the next stream if the client has ended this one.
func (s channelSender) CloseInput(cause error) {
	s.stream.service.limitedChannels.removeChannel(s.stream.site, s.channel)
	s.channel.SetRateLimit(0) // The limit may change before the next push, which a limited site does not allow.
	if !errors.Is(cause, io.EOF) {
		s.channel.Close(errors.Join(errStreamFailed, cause))
	}
}
