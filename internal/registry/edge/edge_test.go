package edge_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/client"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/credentials"
	"github.com/wisp-registry/wisp/internal/registry/edge"
	"github.com/wisp-registry/wisp/internal/registry/server/servertest"
	"github.com/wisp-registry/wisp/internal/transport"
)

func (f *fixture) saveTransfer(session *client.Session) {
	require.NoError(f.t, session.Send(protocol.LeaderMessage{Transfers: &protocol.TransferUpdate{ID: 1, Transfers: []protocol.Transfer{{Plan: f.part.Plan}}}}))
	f.waitForMessage(session, func(message protocol.RegistryMessage) bool { return message.TransfersSaved != 0 })
}

func TestTakeoverFencesTheEdgeAndLearnsWhatItHasSent(t *testing.T) {
	f := startFixture(t, 1)
	// The session is on the core node, so only the credit records the edge as a sender.
	token := f.EnrollRobot(siteName, "first").Token
	first, err := f.NewClient(token).OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	f.saveTransfer(first)
	stream := f.openCreditStream(token, first.Decision.Epoch, 2)
	require.Empty(t, stream.receiveSegment())
	require.Empty(t, stream.receiveSegment())
	first.Close()

	second := f.startLeader("second")
	expectedSent := protocol.NewSegmentSet(protocol.SegmentRange{Part: 1, SegmentCount: 2}, f.part.Part.Size)
	require.Equal(t, expectedSent, second.session.Decision.Transfers[0].Sent)
	require.Equal(t, protocol.CodeStaleEpoch, stream.requestSegment())
	require.NoError(t, f.readSegments(second.registry, second.session.Decision.Epoch, f.part.SegmentCount()))

	f.edge.Stop()
	f.edge.Start()
	third := f.startLeader("third")
	require.Equal(t, protocol.NewFullSegmentSet(), third.session.Decision.Transfers[0].Sent, "the restarted edge has lost its log")
}

func TestEachCreditFollowsTheSettingsOfItsSite(t *testing.T) {
	f := startFixture(t, 1)
	robot := f.startLeader("robot")
	epoch := robot.session.Decision.Epoch
	stream := f.openCreditStream(robot.token, epoch, 1)
	require.Empty(t, stream.receiveSegment())

	servertest.CallRoute(t, f.admin, protocol.ChangeUplinkSettings, protocol.UplinkChange{Site: siteName, IsPaused: new(true)})
	require.EventuallyWithT(t, func(t *assert.CollectT) { // A core node applies settings as soon as its mirror has them.
		require.Equal(t, protocol.CodeOverloaded, stream.requestSegment())
	}, waitTimeout, pollInterval)
	servertest.CallRoute(t, f.admin, protocol.ChangeUplinkSettings, protocol.UplinkChange{Site: siteName, IsPaused: new(false)})
	require.Eventually(t, func() bool { return stream.requestSegment() == "" }, waitTimeout, pollInterval)

	servertest.CallRoute(t, f.admin, protocol.ChangeSiteAccess, protocol.SiteAccessChange{Site: siteName, Repositories: []string{"other"}})
	require.Equal(t, protocol.CodeUnavailable, stream.requestSegment(), "the stream's part was authorized for the earlier repositories")
	require.Equal(t, protocol.CodeNotFound, f.openCreditStream(robot.token, epoch, 1).receiveSegment(), "the cached part is of another repository")
	require.ErrorIs(t, waitForSessionEnd(robot.session), io.EOF)

	servertest.CallRoute(t, f.admin, protocol.ChangeSiteAccess, protocol.SiteAccessChange{Site: siteName, Repositories: []string{"app"}})
	stream = f.openCreditStream(robot.token, epoch, 1)
	require.Empty(t, stream.receiveSegment())
	servertest.CallRoute(t, f.admin, protocol.RevokeRobot, protocol.RobotRequest{Site: siteName, Robot: "robot"})
	require.Equal(t, protocol.CodeUnauthenticated, stream.requestSegment())
}

func TestRevocationEndsACreditThatAClientReadsSlowly(t *testing.T) {
	f := startFixture(t, 1)
	robot := f.startLeader("robot")
	stream := f.openCreditStream(robot.token, robot.session.Decision.Epoch, uint32(f.part.SegmentCount()))
	servertest.CallRoute(t, f.admin, protocol.RevokeRobot, protocol.RobotRequest{Site: siteName, Robot: "robot"})
	time.Sleep(edge.MaxCheckAge)
	var code protocol.Code
	for index := 0; index < f.part.SegmentCount() && code == ""; index++ {
		code = stream.receiveSegment()
	}
	require.Equal(t, protocol.CodeUnauthenticated, code)
}

// openStandbyStream returns a channel that receives the error which ends the stream.
func (f *fixture) openStandbyStream(ctx context.Context, token string) <-chan error {
	alerts, err := protocol.WatchNodes.Open(ctx, tokenTransport{f.newTransport(), token}, f.edge.Endpoint, protocol.WatchNodesRequest{})
	require.NoError(f.t, err)
	ended := make(chan error, 1)
	go func() {
		defer alerts.Close()
		_, err := io.Copy(io.Discard, alerts)
		ended <- err
	}()
	return ended
}

// The stream of a robot has no idle check.
func TestRevocationEndsAStandbyStream(t *testing.T) {
	f := startFixture(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	ends := map[string]<-chan error{}
	for _, site := range []string{siteName, "harbor"} {
		ends[site] = f.openStandbyStream(ctx, f.EnrollRobot(site, "robot").Token)
	}

	for site, ended := range ends {
		require.Never(t, func() bool { return len(ended) > 0 }, 3*edge.IdleCheckInterval, pollInterval)
		servertest.CallRoute(t, f.admin, protocol.RevokeRobot, protocol.RobotRequest{Site: site, Robot: "robot"})
		require.Error(t, <-ended)
		require.NoError(t, ctx.Err())
	}
}

func TestExpiryEndsAStandbyStream(t *testing.T) {
	f := startFixture(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	ended := f.openStandbyStream(ctx, f.CreateLimitedToken(protocol.CreateTokenRequest{Scope: protocol.ScopeSite, Site: siteName, Lifetime: time.Hour}))
	require.Never(t, func() bool { return len(ended) > 0 }, 3*edge.IdleCheckInterval, pollInterval)

	f.Nodes[0].Metadata.Clock.SetClock(func() time.Time { return time.Now().Add(2 * time.Hour) })
	require.Error(t, <-ended)
	require.NoError(t, ctx.Err())
}

func TestTrafficOfAnEdgeCountsTowardTheBudget(t *testing.T) {
	f := startFixture(t, 1)
	robot := f.startLeader("robot")
	servertest.CallRoute(t, f.admin, protocol.ChangeUplinkSettings, protocol.UplinkChange{Site: siteName, MonthlyBytes: new(int64(fileSize))})
	require.NoError(t, f.readSegments(robot.registry, robot.session.Decision.Epoch, f.part.SegmentCount()))

	f.waitForMessage(robot.session, func(message protocol.RegistryMessage) bool {
		return message.Uplink != nil && message.Uplink.HoldReason != ""
	})
	require.Equal(t, protocol.CodeOverloaded, f.openCreditStream(robot.token, robot.session.Decision.Epoch, 1).receiveSegment())
	site := servertest.CallRoute(t, f.admin, protocol.GetFleetStatus, protocol.FleetQuery{}).Sites[0]
	require.Greater(t, site.UplinkBytes, int64(fileSize))
	require.Less(t, site.UplinkBytes, int64(2*fileSize), "the core node must not count the fetch of the part as well")
}

// openRawSession returns the decision, and the rest of the stream.
func (f *fixture) openRawSession(ctx context.Context, pool http.RoundTripper, epoch uint64) (protocol.LeaseDecision, io.Reader, error) {
	body, output := io.Pipe()
	context.AfterFunc(ctx, func() { _ = output.Close() })
	first := protocol.LeaderMessage{Lease: &protocol.LeaseRequest{Epoch: epoch}, Version: protocol.SessionVersion}
	go func() { _ = protocol.WriteFrame(output, first) }() // Post reports the failure.
	response, err := protocol.Post(ctx, pool, f.edge.Endpoint+protocol.OpenSession.Path, body)
	if err != nil {
		return protocol.LeaseDecision{}, nil, err
	}
	var message protocol.RegistryMessage
	input := bufio.NewReader(response)
	if err := protocol.ReadFrame(input, &message); err != nil {
		return protocol.LeaseDecision{}, nil, err
	}
	return *message.Decision, input, nil
}

func TestConnectionOutlastsEveryCoreNode(t *testing.T) {
	f := startFixture(t, 3)
	pool := tokenTransport{f.newTransport(), f.EnrollRobot(siteName, "robot").Token}
	var handshakeCount int
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{TLSHandshakeDone: func(tls.ConnectionState, error) { handshakeCount++ }})
	granted, messages, err := f.openRawSession(ctx, pool, 0)
	require.NoError(t, err)
	stream := f.openCreditStream(pool.token, granted.Epoch, 1)
	require.Empty(t, stream.receiveSegment())

	for index := range f.Nodes {
		f.StopNode(index)
		require.EventuallyWithT(t, func(t *assert.CollectT) { require.Empty(t, stream.requestSegment()) }, waitTimeout, pollInterval)
		f.StartStoppedNodes()
	}
	_, err = io.Copy(io.Discard, messages)
	require.NoError(t, err, "the session must end without a reset")
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		continued, _, err := f.openRawSession(ctx, pool, granted.Epoch)
		require.NoError(t, err)
		require.True(t, continued.IsContinued)
	}, waitTimeout, pollInterval)
	require.Equal(t, 1, handshakeCount)
}

func TestEndOfASessionFollowsAMessageSoThatItIsNoIdleTimeout(t *testing.T) {
	f := startFixture(t, 1)
	pool := tokenTransport{f.newTransport(), f.EnrollRobot(siteName, "robot").Token}
	_, messages, err := f.openRawSession(t.Context(), pool, 0)
	require.NoError(t, err)

	f.StopNode(0)

	var emptyFrame bytes.Buffer
	require.NoError(t, protocol.WriteFrame(&emptyFrame, protocol.RegistryMessage{}))
	remaining, err := io.ReadAll(messages)
	require.NoError(t, err)
	require.True(t, bytes.HasSuffix(remaining, emptyFrame.Bytes()), "the stream ends with %x", remaining)
}

func TestRemovalEndsTheAccessOfAnEdge(t *testing.T) {
	f := startFixture(t, 1)
	robot := f.startLeader("robot")
	stream := f.openCreditStream(robot.token, robot.session.Decision.Epoch, 1)
	require.Empty(t, stream.receiveSegment())

	servertest.CallRoute(t, f.admin, protocol.RemoveNode, protocol.RemoveNodeRequest{Name: "edge"})
	require.ErrorIs(t, waitForSessionEnd(robot.session), io.EOF)
	require.Equal(t, protocol.CodeUnavailable, stream.requestSegment())
	// A later edge of the same name has another key number.
	f.AddEdge("edge")
	_, err := protocol.ListTags.Invoke(t.Context(), tokenTransport{f.newTransport(), f.AdminToken}, f.edge.Endpoint, protocol.ListRequest{})
	require.True(t, protocol.HasCode(err, protocol.CodeUnavailable), err)
}

func TestEdgeAndItsClientsHaveNoAuthorityOfANode(t *testing.T) {
	f := startFixture(t, 3)
	directory := filepath.Dir(f.Directory.ConfigPath("edge"))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	var fileNames []string
	for _, entry := range entries {
		fileNames = append(fileNames, entry.Name())
	}
	require.ElementsMatch(t, []string{"ca.pem", "config.toml", "node-key.pem", "node.pem", "trust.v1"}, fileNames)

	edgeCredentials, err := credentials.LoadEdge(directory)
	require.NoError(t, err)
	asEdge := transport.NewTransport(edgeCredentials.NewClientTLSConfig())
	defer asEdge.CloseIdleConnections()
	for _, name := range []string{"node/status", "node/close-epoch", "members/state", "replicas/write", "edge/nodes", "edge/part"} {
		for description, call := range map[string]struct {
			pool     http.RoundTripper
			endpoint string
		}{
			"certificate at a core node": {asEdge, f.Endpoints[0]},
			"certificate at an edge":     {asEdge, f.edge.Endpoint},
			"admin token at an edge":     {tokenTransport{f.newTransport(), f.AdminToken}, f.edge.Endpoint},
			"no token at an edge":        {f.newTransport(), f.edge.Endpoint},
		} {
			_, err := protocol.Post(t.Context(), call.pool, call.endpoint+protocol.PathPrefix+name, http.NoBody)
			require.True(t, protocol.HasCode(err, protocol.CodeForbidden) || protocol.HasCode(err, protocol.CodeUnauthenticated), "%s, %s: %v", name, description, err)
		}
	}

	raftTLS := edgeCredentials.NewClientTLSConfig()
	raftTLS.NextProtos = nil
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+f.Configs[0].RaftListen+"/members", nil)
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: raftTLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "no access to Raft")
}
