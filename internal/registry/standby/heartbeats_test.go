package standby

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/protocol"
)

// startBusyNode returns a service that receives the heartbeats of a node which answers a ping only after a value on answers.
// pause ends the heartbeats without closing their stream.
func startBusyNode(t *testing.T) (service *Service, endpoint string, answers chan struct{}, pause context.CancelFunc) {
	running, pause := context.WithCancel(t.Context())
	answers = make(chan struct{}, 1)
	mux := http.NewServeMux()
	mux.Handle(streamHeartbeats.Pattern(), streamHeartbeats.NewStreamHandler(func(ctx context.Context, request protocol.Empty, output *protocol.ResponseStream) error {
		_ = sendHeartbeats(running, request, output)
		<-ctx.Done()
		return nil
	}))
	mux.Handle(protocol.Ping.Pattern(), protocol.Ping.NewHandler(func(ctx context.Context, request protocol.Empty) (protocol.Empty, error) {
		select {
		case <-answers:
		case <-ctx.Done():
		}
		return request, nil
	}))
	node := httptest.NewUnstartedServer(mux)
	node.EnableHTTP2 = true
	node.StartTLS()
	t.Cleanup(node.Close)

	service = &Service{config: Config{Transport: node.Client().Transport}}
	go service.receiveHeartbeats(t.Context(), node.URL)
	testenv.WaitUntil(t, func() bool { return service.HasRecentHeartbeat(node.URL) })
	return service, node.URL, answers, pause
}

func TestLatePingIsAFailureOnlyWithoutHeartbeats(t *testing.T) {
	t.Parallel()
	service, endpoint, answers, pause := startBusyNode(t)
	isConnected := func() bool { return false }
	testenv.WaitUntil(t, func() bool { // A pause of this process is one of the node too.
		defer time.AfterFunc(2*pingTimeout, func() { answers <- struct{}{} }).Stop()
		return service.sendPing(t.Context(), endpoint, isConnected) == nil
	})

	pause()
	testenv.WaitUntil(t, func() bool { return !service.HasRecentHeartbeat(endpoint) })
	unanswered := &Service{config: Config{Transport: silentTransport{}}}
	require.ErrorIs(t, unanswered.sendPing(t.Context(), endpoint, isConnected), errProcessSilent)
}

type silentTransport struct{}

func (silentTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	<-request.Context().Done()
	return nil, context.Cause(request.Context())
}

func TestStreamHasOnlyTheAlertsAboutItsListedPeer(t *testing.T) {
	t.Parallel()
	service, nodes := &Service{failures: newFailureLog()}, createNodes(3)
	service.nodes.Store(&nodes)
	service.failures.recordFailure("1", time.Now(), nodes)
	service.failures.recordFailure("2", time.Now(), nodes)
	ended, cancel := context.WithCancel(t.Context())
	cancel()

	for peerEndpoint, expected := range map[string][]string{"0": nil, "1": {"1"}, "load-balancer": {"1", "2"}, "": {"1", "2"}} {
		recorder := httptest.NewRecorder()
		protocol.NewRawHandler(func(_ context.Context, _ io.Reader, output *protocol.ResponseStream) error {
			_ = service.sendAlerts(ended, protocol.WatchNodesRequest{AcceptsMove: true, PeerEndpoint: peerEndpoint}, service.getPlacement(), 0, output)
			return nil
		}).ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil))

		var actual []string
		var alert protocol.NodeAlert
		for input := bufio.NewReader(recorder.Body); protocol.ReadFrame(input, &alert) == nil; {
			actual = append(actual, alert.Endpoint)
		}
		require.ElementsMatch(t, expected, actual, "peer %q", peerEndpoint)
	}
}
