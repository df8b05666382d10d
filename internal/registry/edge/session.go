package edge

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/wisp-registry/wisp/internal/base/detach"
	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/transport"
)

// session relays one protocol.OpenSession stream to a core node, and does the work that needs the site's socket. If the
// core node fails, only the stream ends: the leader opens its next session on the same connection.
type session struct {
	heartbeats         transport.Heartbeats
	followUps          transport.FollowUps
	hasRunningTransfer atomic.Bool
	output             *protocol.FrameSender
	source             *segmentSource
}

// coreStream is a session's request to a core node.
type coreStream struct {
	core   *upstream
	input  *bufio.Reader
	output *io.PipeWriter
	close  func()
}

func (s *Service) serveSession(writer http.ResponseWriter, request *http.Request) {
	protocol.NewRawHandler(func(ctx context.Context, body io.Reader, output *protocol.ResponseStream) error {
		current, input := &session{output: protocol.NewFrameSender(output), source: s.source}, bufio.NewReaderSize(body, lease.FrameBufferSize)
		defer detach.CleanUp(ctx, current.output.Close)
		first, err := current.readLeaderMessage(input)
		if err != nil {
			return err
		}
		var stream coreStream
		if err := s.cores.tryUpstreams(ctx, getCredential(ctx).authorization, func(core *upstream) (err error) {
			stream, err = openCoreStream(request, core, first)
			return err
		}); err != nil {
			return err
		}
		defer detach.CleanUp(ctx, stream.close)
		defer detach.CleanUp(ctx, s.traffic.addSession(access.GetPrincipal(ctx), stream.core))
		return current.relayMessages(ctx, input, stream)
	}).ServeHTTP(writer, request)
}

func openCoreStream(request *http.Request, core *upstream, first cbor.RawMessage) (coreStream, error) {
	ctx, cancel := core.withLifetime(request.Context(), classSessions)
	var firstFrame bytes.Buffer
	_ = protocol.WriteFrame(&firstFrame, first) // A Buffer never fails.
	pipeInput, pipeOutput := io.Pipe()
	context.AfterFunc(ctx, func() { pipeOutput.CloseWithError(context.Cause(ctx)) })
	requestBody := struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&firstFrame, pipeInput), pipeInput}

	roundTrip := lease.MeasureRoundTrip(transport.GetSocket(ctx))
	withHeaders := roundTripFunc(func(outgoing *http.Request) (*http.Response, error) {
		outgoing.Header = request.Header.Clone()
		outgoing.Header.Set(clientHeader, request.RemoteAddr)
		outgoing.Header.Set(roundTripHeader, strconv.FormatInt(roundTrip.Microseconds(), 10))
		outgoing.Header.Set(partReferencesHeader, core.processID)
		return core.getTransport(classSessions).RoundTrip(outgoing)
	})
	body, err := protocol.Post(ctx, withHeaders, core.node.Endpoint+protocol.OpenSession.Path, requestBody)
	if err != nil {
		cancel()
		return coreStream{}, err
	}
	return coreStream{core: core, input: bufio.NewReaderSize(body, lease.FrameBufferSize), output: pipeOutput, close: func() {
		cancel()
		_ = body.Close() // The stream has ended.
	}}, nil
}

// relayMessages returns nil when the core node's stream ends for any reason, because a reset would make the leader reconnect.
func (s *session) relayMessages(ctx context.Context, input *bufio.Reader, stream coreStream) error {
	if err := s.relayRegistryMessage(ctx, stream.input); err != nil {
		return protocol.Errorf(protocol.CodeUnavailable, "receive the lease decision from node %s: %w", stream.core.node.Name, err)
	}
	// This goroutine may be blocked in a read that only the handler's return ends.
	go func() { stream.output.CloseWithError(s.relayLeaderMessages(input, stream.output)) }()

	ctx, cancel := context.WithCancelCause(ctx)
	notify.StartWatcher(ctx, cancel, s.heartbeats.NewCheck(func() error { return s.sendMessage(ctx, protocol.RegistryMessage{}) }))
	return detach.Continue(ctx, func() error {
		defer cancel(nil)
		for {
			if s.relayRegistryMessage(ctx, stream.input) != nil {
				// Without this message, the leader could take the end of an idle session for a load balancer's timeout.
				_ = s.output.SendFrame(protocol.RegistryMessage{}) // It fails only if the leader has left.
				return nil
			}
		}
	})
}

// relayLeaderMessages always returns an error, which is io.EOF if the leader has ended its stream.
func (s *session) relayLeaderMessages(input *bufio.Reader, output io.Writer) error {
	for {
		encoded, err := s.readLeaderMessage(input)
		if err == nil {
			err = protocol.WriteFrame(output, encoded)
		}
		if err != nil {
			return err
		}
	}
}

// readMessage also returns the encoded message, which has the fields that this release does not know.
func readMessage(input *bufio.Reader, message any) (encoded cbor.RawMessage, err error) {
	if err := protocol.ReadFrame(input, &encoded); err != nil {
		return nil, err
	}
	return encoded, protocol.Unmarshal(encoded, message)
}

func (s *session) readLeaderMessage(input *bufio.Reader) (cbor.RawMessage, error) {
	var message protocol.RelayedLeaderMessage
	encoded, err := readMessage(input, &message)
	s.heartbeats.SetMode(message.Heartbeats)
	update := message.Transfers
	if message.Lease != nil {
		update = &message.Lease.Transfers
	}
	if update != nil {
		s.hasRunningTransfer.Store(lease.Record{Transfers: update.Transfers}.HasRunningTransfer())
	}
	return encoded, err
}

func (s *session) relayRegistryMessage(ctx context.Context, input *bufio.Reader) error {
	var message protocol.RegistryMessage
	encoded, err := readMessage(input, &message)
	if err != nil {
		return err
	}
	socket := transport.GetSocket(ctx)
	if message.Uplink != nil {
		s.heartbeats.SetSiteInterval(message.Uplink.HeartbeatInterval)
	}
	if len(message.PromisedManifests) > 0 && !s.hasRunningTransfer.Load() {
		socket.RestartAfterIdle()
	}
	if message.NeedsFollowUp() {
		defer s.followUps.ScheduleFollowUp(ctx, func() { _ = s.sendMessage(ctx, protocol.RegistryMessage{}) }) // The next message reports a failure.
	}
	if message.Plan == nil {
		return s.sendMessage(ctx, encoded)
	}

	s.source.loadPushedParts(ctx, message.Plan)
	socket.PushPlanParts(message.Plan)
	return s.sendMessage(ctx, message)
}

func (s *session) sendMessage(ctx context.Context, message any) error {
	defer s.heartbeats.WatchDelivery(ctx)
	return s.output.SendFrame(message)
}
