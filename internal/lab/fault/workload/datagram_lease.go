package workload

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"strings"

	"github.com/wisp-registry/wisp/internal/lab/history"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// datagramSource requests segments from one node or edge over UDP. Its channel stays open until a request gets no answer, so a credit
// with a superseded epoch arrives on the stream that served that epoch before.
type datagramSource struct {
	worker   *worker
	endpoint string
	// transport has the only connection to endpoint, because a connection has one channel. tlsState is that of its latest response.
	transport *http.Transport
	tlsState  *tls.ConnectionState
	// channel is nil until the next request opens one.
	channel      *datagram.Client
	lastCreditID uint64
}

// datagramSources has one source for each node and edge.
type datagramSources []*datagramSource

// newDatagramSources returns no source unless w.HasDatagramCredits is set.
func (w *worker) newDatagramSources() (sources datagramSources) {
	if !w.HasDatagramCredits {
		return nil
	}
	for _, endpoints := range [][]string{w.endpoints, w.EdgeEndpoints} {
		for _, endpoint := range endpoints {
			sources = append(sources, &datagramSource{worker: w, endpoint: endpoint, transport: w.transport.Clone()})
		}
	}
	return sources
}

func (sources datagramSources) closeChannels() {
	for _, source := range sources {
		source.closeChannel()
	}
}

// RoundTrip implements http.RoundTripper with the robot token in the context of request.
func (s *datagramSource) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+request.Context().Value(tokenKey{}).(string))
	response, err := s.transport.RoundTrip(request)
	if err == nil {
		s.tlsState = response.TLS
	}
	return response, err
}

func (s *datagramSource) openChannel(ctx context.Context) error {
	request := protocol.ChannelRequest{Salt: make([]byte, protocol.ChannelSaltSize)}
	_, _ = rand.Read(request.Salt) // It never fails.
	if _, err := protocol.OpenChannel.Invoke(ctx, s, s.endpoint, request); err != nil {
		return err
	}
	keys, err := datagram.ExportKeys(s.tlsState, request.Salt)
	if err != nil {
		return err
	}
	socket, err := s.worker.Admin.DialContext(ctx, "udp", strings.TrimPrefix(s.endpoint, "https://"))
	if err != nil {
		return err
	}
	s.channel, err = datagram.NewClient(socket.(*net.UDPConn), datagram.ClientConfig{Keys: keys, RoundTrip: transport.MinUplinkRoundTrip})
	return err
}

func (s *datagramSource) closeChannel() {
	if s.channel != nil {
		s.channel.Close(net.ErrClosed)
		s.channel = nil
	}
	s.transport.CloseIdleConnections()
}

// requestSegment is worker.requestSegment over UDP.
func (s *datagramSource) requestSegment(ctx context.Context, request protocol.PlanRequest) history.Operation {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	operation := history.Operation{Kind: history.KindRequestPlan, Site: leaseSite, Sequence: request.Epoch, Node: "udp " + s.endpoint}
	return s.worker.recordCall(operation, func(*history.Operation) error {
		s.lastCreditID++
		frame, err := s.exchangeCredit(ctx, buildManifestCredit(s.lastCreditID, request))
		if err != nil {
			s.closeChannel()
			return err
		}
		if frame.Error != nil {
			return frame.Error
		}
		return nil
	})
}

// exchangeCredit returns the frame that answers credit.
func (s *datagramSource) exchangeCredit(ctx context.Context, credit protocol.CreditFrame) (protocol.SegmentFrame, error) {
	if s.channel == nil {
		if err := s.openChannel(ctx); err != nil {
			return protocol.SegmentFrame{}, err
		}
	}
	defer s.channel.BeginWait()()
	if err := protocol.WriteFrame(s.channel, credit); err != nil {
		return protocol.SegmentFrame{}, err
	}
	for {
		var frame protocol.SegmentFrame
		select {
		case <-ctx.Done():
			return frame, ctx.Err()
		case message, isOpen := <-s.channel.GetMessages():
			if !isOpen {
				return frame, fmt.Errorf("the datagram channel has closed: %w", context.Cause(s.channel.GetLifetime()))
			}
			err := protocol.ReadLimitedFrame(bufio.NewReader(bytes.NewReader(message)), &frame, datagram.MaxMessageSize)
			if err != nil || frame.ID == credit.ID {
				return frame, err
			}
		}
	}
}
