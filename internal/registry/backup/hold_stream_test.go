package backup_test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// segmentRequester sends one credit on an open stream, and returns the error of its frame. Unlike a client, it never opens another stream.
type segmentRequester func(part protocol.PartRequest) *protocol.Error

type tokenTransport struct {
	pool  http.RoundTripper
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.pool.RoundTrip(request)
}

func (f *fixture) newTransport(token string) tokenTransport {
	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = f.Roots
	pool := transport.NewTransport(tlsConfig)
	f.t.Cleanup(pool.CloseIdleConnections)
	return tokenTransport{pool, token}
}

func (f *fixture) openTCPStream(token string) segmentRequester {
	body, output := io.Pipe()
	f.t.Cleanup(func() { _ = output.Close() })
	var input *bufio.Reader
	return func(part protocol.PartRequest) *protocol.Error {
		go func() { _ = protocol.WriteFrame(output, protocol.CreditFrame{Part: &part, SegmentCount: 1}) }() // The read reports the failure.
		if input == nil {
			response, err := protocol.Post(f.t.Context(), f.newTransport(token), f.Endpoints[0]+protocol.StreamSegments.Path, body)
			require.NoError(f.t, err)
			input = bufio.NewReader(response)
		}
		var frame protocol.SegmentFrame
		require.NoError(f.t, protocol.ReadFrame(input, &frame))
		_, err := input.Discard(int(frame.Size))
		require.NoError(f.t, err)
		return frame.Error
	}
}

func (f *fixture) openUDPStream(token string) segmentRequester {
	var state tls.ConnectionState
	ctx := httptrace.WithClientTrace(f.t.Context(), &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) { state = info.Conn.(*tls.Conn).ConnectionState() }})
	request := protocol.ChannelRequest{Salt: make([]byte, protocol.ChannelSaltSize), RoundTripMilliseconds: 1}
	_, err := protocol.OpenChannel.Invoke(ctx, f.newTransport(token), f.Endpoints[0], request)
	require.NoError(f.t, err)
	keys, err := datagram.ExportKeys(&state, request.Salt)
	require.NoError(f.t, err)
	socket, err := new(net.Dialer).DialContext(ctx, "udp", strings.TrimPrefix(f.Endpoints[0], "https://"))
	require.NoError(f.t, err)
	channel, err := datagram.NewClient(socket.(*net.UDPConn), datagram.ClientConfig{Keys: keys, RoundTrip: time.Millisecond})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { channel.Close(io.EOF) })

	return func(part protocol.PartRequest) *protocol.Error {
		defer channel.BeginWait()()
		require.NoError(f.t, protocol.WriteFrame(channel, protocol.CreditFrame{Part: &part, SegmentCount: 1}))
		var frame protocol.SegmentFrame
		require.NoError(f.t, protocol.ReadFrame(bufio.NewReader(bytes.NewReader(<-channel.GetMessages())), &frame))
		return frame.Error
	}
}

// createPart returns the first bundle of the plan for the latest image.
func (f *fixture) createPart() protocol.PartRequest {
	admin, digest := f.NewClient(f.AdminToken), f.images[len(f.images)-1].Version
	version, err := manifest.LoadVersion(f.t.Context(), f.Nodes[0].Packs, digest)
	require.NoError(f.t, err)
	plan, err := servertest.CallRoute(f.t, admin, protocol.CreatePlan, protocol.PlanRequest{
		Repository: stableTag.Repository, Version: digest, Manifest: version.Platforms[0].Manifest, Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs()),
	}).Plan.DecodeUnverified()
	require.NoError(f.t, err)
	descriptor, err := servertest.CallRoute(f.t, admin, protocol.GetDescriptor, protocol.DescriptorRequest{Plan: plan.ID, Index: 1}).DecodeUnverified()
	require.NoError(f.t, err)
	return protocol.PartRequest{Plan: plan.ID, Index: 1, Part: descriptor.Part.Digest}
}

func TestHoldAppliesToStreamsThatWereOpenBeforeTheRestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t, t.TempDir())
	f.replaceCluster()
	pullToken, robotToken := f.CreateToken(protocol.ScopePull, ""), f.EnrollRobot("depot", "picker").Token
	session, err := f.NewClient(robotToken).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	pullStreams := map[string]segmentRequester{"pull over TCP": f.openTCPStream(pullToken), "pull over UDP": f.openUDPStream(pullToken)}
	streams := map[string]segmentRequester{"robot over TCP": f.openTCPStream(robotToken), "robot over UDP": f.openUDPStream(robotToken)}
	maps.Copy(streams, pullStreams)
	for name, requestSegment := range streams {
		require.Equal(t, protocol.CodeNotFound, requestSegment(protocol.PartRequest{Epoch: session.Decision.Epoch}).Code, name)
	}

	f.restoreWithoutConfirmation(0)
	part := f.createPart()
	part.Epoch = session.Decision.Epoch
	for name, requestSegment := range streams {
		refusal := requestSegment(part)
		require.NotNil(t, refusal, name)
		require.Equal(t, protocol.RestoreHoldReason, refusal.Message, name)
	}

	require.True(t, f.confirmRestore())
	require.NoError(t, f.resolveTag(pullToken)) // The node has applied the confirmation.
	for name, requestSegment := range pullStreams {
		require.Nil(t, requestSegment(part), name)
	}
}
