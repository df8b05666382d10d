package edge_test

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/bundle"
	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/client/push"
	"github.com/wisp-registry/wisp/internal/manifest"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/ociimage"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	waitTimeout, pollInterval = time.Minute, 20 * time.Millisecond
	siteName                  = "depot"
	fileSize                  = 200_000
)

// fixture is a cluster with one edge, and one image whose only bundle is part.
type fixture struct {
	*servertest.Cluster
	t     *testing.T
	edge  *servertest.Edge
	admin *client.Client
	part  protocol.Descriptor
}

// startFixture pushes the image and requests its plan through the edge.
func startFixture(t *testing.T, nodeCount int) *fixture {
	t.Parallel()
	f := &fixture{Cluster: servertest.Start(t, nodeCount), t: t}
	f.edge, f.admin = f.AddEdge("edge"), f.NewClient(f.AdminToken)
	f.part = f.getDescriptor(f.pushFile(protocol.Reference{Repository: "app", Tag: "stable"}, fileSize), 1)
	return f
}

// pushFile publishes an image of one file, and returns the ID of its plan without bases.
func (f *fixture) pushFile(reference protocol.Reference, size int) object.Digest {
	t := f.t
	registry, directory := f.edge.NewClient(t, f.AdminToken), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), testenv.GenerateContent(1, size), 0o600))
	source, err := ociimage.Open(t.Context(), "rootfs:"+directory, "")
	require.NoError(t, err)
	defer source.Close()
	result, err := push.PublishImages(t.Context(), registry, source.Images, reference, push.Options{})
	require.NoError(t, err)

	version, err := manifest.LoadVersion(t.Context(), f.Nodes[0].Packs, result.Digest)
	require.NoError(t, err)
	plan, err := servertest.CallRoute(t, registry, protocol.CreatePlan, protocol.PlanRequest{
		Repository: reference.Repository, Version: result.Digest, Manifest: version.Platforms[0].Manifest, Codecs: protocol.ListCodecIDs(bundle.SupportedCodecs()),
	}).Plan.DecodeUnverified()
	require.NoError(t, err)
	return plan.ID
}

func (f *fixture) getDescriptor(planID object.Digest, index int) protocol.Descriptor {
	descriptor, err := servertest.CallRoute(f.t, f.edge.NewClient(f.t, f.AdminToken), protocol.GetDescriptor, protocol.DescriptorRequest{Plan: planID, Index: index}).DecodeUnverified()
	require.NoError(f.t, err)
	return descriptor
}

// leader is a robot with a session through the edge.
type leader struct {
	token    string
	registry *client.Client
	session  *client.Session
}

func (f *fixture) startLeader(name string) leader {
	started := leader{token: f.EnrollRobot(siteName, name).Token}
	started.registry = f.edge.NewClient(f.t, started.token)
	var err error
	started.session, err = started.registry.OpenSession(f.t.Context(), protocol.LeaseRequest{})
	require.NoError(f.t, err)
	require.True(f.t, started.session.Decision.IsGranted)
	return started
}

// readSegments verifies the first segmentCount segments of f.part.
func (f *fixture) readSegments(registry *client.Client, epoch uint64, segmentCount int) error {
	return registry.ReadCredit(f.t.Context(), client.Credit{Epoch: epoch, Descriptor: f.part, SegmentCount: segmentCount}, func(int, []byte) error { return nil })
}

func (f *fixture) newTransport() *http.Transport {
	tlsConfig := transport.NewTLSConfig()
	tlsConfig.RootCAs = f.Roots
	pool := transport.NewTransport(tlsConfig)
	pool.HTTP2.MaxReceiveBufferPerStream = protocol.SegmentSize // The edge then sends only what the test reads.
	f.t.Cleanup(pool.CloseIdleConnections)
	return pool
}

// tokenTransport sends each request once, with a token.
type tokenTransport struct {
	pool  http.RoundTripper
	token string
}

func (t tokenTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.pool.RoundTrip(request)
}

// creditStream is one request for segments. Unlike a client, it never repeats a credit on a new one.
type creditStream struct {
	t      *testing.T
	part   protocol.PartRequest
	output *io.PipeWriter
	input  *bufio.Reader
}

// openCreditStream sends a first credit for segmentCount segments of f.part to the edge.
func (f *fixture) openCreditStream(token string, epoch uint64, segmentCount uint32) *creditStream {
	body, output := io.Pipe()
	context.AfterFunc(f.t.Context(), func() { _ = output.Close() })
	stream := &creditStream{t: f.t, part: protocol.PartRequest{Epoch: epoch, Part: f.part.Part.Digest, Plan: f.part.Plan, Index: 1}, output: output}
	go func() {
		_ = protocol.WriteFrame(output, protocol.CreditFrame{Part: &stream.part, SegmentCount: segmentCount})
	}() // Post reports the failure.
	response, err := protocol.Post(f.t.Context(), tokenTransport{f.newTransport(), token}, f.edge.Endpoint+protocol.StreamSegments.Path, body)
	require.NoError(f.t, err)
	stream.input = bufio.NewReader(response)
	return stream
}

// receiveSegment returns the code of the next frame, which is empty for a segment.
func (s *creditStream) receiveSegment() protocol.Code {
	var frame protocol.SegmentFrame
	require.NoError(s.t, protocol.ReadFrame(s.input, &frame))
	if frame.Error != nil {
		return frame.Error.Code
	}
	_, err := s.input.Discard(int(frame.Size))
	require.NoError(s.t, err)
	return ""
}

// requestSegment sends another credit for the stream's part, and returns the result of receiveSegment.
func (s *creditStream) requestSegment() protocol.Code {
	require.NoError(s.t, protocol.WriteFrame(s.output, protocol.CreditFrame{SegmentCount: 1}))
	return s.receiveSegment()
}

func (f *fixture) waitForMessage(session *client.Session, isExpected func(protocol.RegistryMessage) bool) {
	defer time.AfterFunc(waitTimeout, session.Close).Stop()
	for message := (protocol.RegistryMessage{}); !isExpected(message); {
		var err error
		message, err = session.Receive()
		require.NoError(f.t, err)
	}
}

func waitForSessionEnd(session *client.Session) (err error) {
	defer time.AfterFunc(waitTimeout, session.Close).Stop()
	for err == nil {
		_, err = session.Receive()
	}
	return err
}
