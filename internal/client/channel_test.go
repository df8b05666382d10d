package client

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tcprelay "github.com/wisp-registry/wisp/internal/base/relay"
	"github.com/wisp-registry/wisp/internal/base/testenv"
	"github.com/wisp-registry/wisp/internal/object"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/access"
	"github.com/wisp-registry/wisp/internal/transport"
	"github.com/wisp-registry/wisp/internal/transport/datagram"
)

// channelTestbed is a node behind a relay that delays its TCP responses like an uplink, and forwards UDP at the same port.
type channelTestbed struct {
	partServer
	client *Client
	// streamBytes and datagramBytes are the payload toward the client.
	streamBytes   tcprelay.Counter
	datagramBytes atomic.Int64
	// dropCount ends the delivery on the connections that are open when it changes.
	dropCount atomic.Int64
	// heartbeatInterval is that of the policy of later sessions.
	heartbeatInterval time.Duration
	// isRevoked refuses the client's token.
	isUDPBlocked, isRevoked atomic.Bool
	// channelRefusal, unless nil, is the response to protocol.OpenChannel.
	channelRefusal atomic.Pointer[protocol.Error]
}

func (b *channelTestbed) copyWithDelay(output io.Writer, input io.Reader) {
	writes := make(chan func(), 1024)
	defer close(writes)
	go func() {
		for write := range writes {
			write()
		}
	}()
	for dropCount := b.dropCount.Load(); ; {
		buffer := make([]byte, 64<<10)
		count, err := input.Read(buffer)
		if err == nil && dropCount != b.dropCount.Load() {
			continue
		}
		dueTime := time.Now().Add(transport.MinUplinkRoundTrip)
		b.streamBytes.Add(int64(count))
		writes <- func() { time.Sleep(time.Until(dueTime)); _, _ = output.Write(buffer[:count]) }
		if err != nil {
			return
		}
	}
}

func (b *channelTestbed) relayDatagrams(socket net.PacketConn, node netip.AddrPort) {
	var clientAddress net.Addr
	for buffer := make([]byte, 1500); ; {
		count, source, err := socket.ReadFrom(buffer)
		switch {
		case err != nil:
			return
		case b.isUDPBlocked.Load():
		case source.(*net.UDPAddr).Port == int(node.Port()):
			b.datagramBytes.Add(int64(count))
			_, _ = socket.WriteTo(buffer[:count], clientAddress)
		default:
			clientAddress = source
			_, _ = socket.WriteTo(buffer[:count], net.UDPAddrFromAddrPort(node))
		}
	}
}

// listenOnBothProtocols repeats listenTCP until the same UDP port is free.
func listenOnBothProtocols(t *testing.T, listenTCP func() (endpoint string), listenUDP func(address string) (io.Closer, error)) (endpoint string) {
	for {
		endpoint = listenTCP()
		if closer, err := listenUDP(strings.TrimPrefix(endpoint, "https://")); err == nil {
			t.Cleanup(func() { _ = closer.Close() })
			return endpoint
		}
	}
}

// newChannelTestbed returns a node that has a UDP listener if hasDatagrams. Its sessions push its content as two parts, or the
// first segments of a larger one.
func newChannelTestbed(t *testing.T, segmentCount int, hasDatagrams bool) *channelTestbed {
	bed := &channelTestbed{partServer: partServer{content: testenv.GenerateContent(1, segmentCount*protocol.SegmentSize-100)}}
	router := access.NewRouter(func(request *http.Request) (access.Principal, error) {
		if refusal := bed.channelRefusal.Load(); refusal != nil && request.URL.Path == protocol.OpenChannel.Path {
			return access.Principal{}, refusal
		}
		if bed.isRevoked.Load() {
			return access.Principal{}, protocol.Errorf(protocol.CodeUnauthenticated, "the token is revoked")
		}
		return access.Principal{Scope: protocol.ScopeAdmin}, nil
	})
	router.Handle(protocol.OpenSession.Pattern(), protocol.ScopePull, protocol.NewRawHandler(bed.serveSession))

	var datagrams *datagram.Listener
	var server *httptest.Server
	nodeEndpoint := listenOnBothProtocols(t, func() string { server = startServer(t, router, "127.0.0.1:0"); return server.URL }, func(address string) (_ io.Closer, err error) {
		datagrams, err = datagram.Listen(t.Context(), address, func() error { return nil })
		return datagrams, err
	})
	if !hasDatagrams {
		datagrams = nil
	}
	bed.newService(datagrams).RegisterRoutes(router)

	copyUp := func(output io.Writer, input io.Reader) { _, _ = io.Copy(output, input) }
	endpoint := listenOnBothProtocols(t, func() string {
		endpoint, err := tcprelay.Listen(t.Context(), "127.0.0.1:0", func(robot net.Conn) { tcprelay.ForwardConnection(robot, nodeEndpoint, copyUp, bed.copyWithDelay) })
		require.NoError(t, err)
		return endpoint
	}, func(address string) (io.Closer, error) {
		socket, err := net.ListenPacket("udp", address)
		if err == nil {
			go bed.relayDatagrams(socket, netip.MustParseAddrPort(strings.TrimPrefix(nodeEndpoint, "https://")))
		}
		return socket, err
	})
	bed.client = newTestClient(t, server, endpoint)
	_, err := Call(t.Context(), bed.client, protocol.Ping, protocol.Empty{})
	require.NoError(t, err)
	return bed
}

// serveSession pushes a plan for each message that follows the lease request.
func (b *channelTestbed) serveSession(ctx context.Context, input io.Reader, output *protocol.ResponseStream) error {
	message := protocol.RegistryMessage{Decision: &protocol.LeaseDecision{IsGranted: true}, Version: protocol.SessionVersion}
	message.Uplink = &protocol.UplinkPolicy{HeartbeatInterval: b.heartbeatInterval}
	for {
		if _, err := input.Read(make([]byte, 1024)); err != nil {
			return err
		}
		if message.Decision == nil {
			message.Plan = &protocol.PushedPlan{Response: &protocol.PlanResponse{Parts: [][]byte{b.content[:10], b.content[10:]}}}
			if len(b.content) > protocol.MaxInlineBytes {
				message.Plan.Response.Parts = nil
				message.Plan.FirstSegments = &protocol.FirstSegments{Part: object.ComputeDigest(b.content), Content: b.content[:protocol.MaxInlineBytes]}
			}
			transport.GetSocket(ctx).PushPlanParts(message.Plan)
		}
		if err := output.SendFrame(message); err != nil {
			return err
		}
		message = protocol.RegistryMessage{}
	}
}

func (b *channelTestbed) requireDownload(t *testing.T, afterSegment func(index int)) {
	t.Helper()
	var actual []byte
	require.NoError(t, b.client.ReadCredit(t.Context(), b.buildCredit("plan"), func(index int, data []byte) error {
		actual = append(actual, data...)
		afterSegment(index)
		return nil
	}))
	require.True(t, bytes.Equal(b.content, actual))
}

func TestChannelCarriesSegmentsUnderTheRulesOfAStream(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 4, true)
	bed.beforeSend = func(planID object.Digest) error {
		if planID == object.ComputeDigest([]byte("taken over")) {
			return protocol.Errorf(protocol.CodeStaleEpoch, "a takeover has begun")
		}
		return nil
	}
	bed.requireDownload(t, func(int) {})
	require.Equal(t, protocol.Transport{Name: "udp"}, bed.client.GetTransport())

	failSegment := func(int, []byte) error { return io.ErrShortWrite }
	require.True(t, protocol.HasCode(bed.client.ReadCredit(t.Context(), bed.buildCredit("taken over"), failSegment), protocol.CodeStaleEpoch))
	bed.minEpoch.Store(1)
	require.True(t, protocol.HasCode(bed.client.ReadCredit(t.Context(), bed.buildCredit("plan"), failSegment), protocol.CodeStaleEpoch))
	require.EqualValues(t, 3, bed.checkCount.Load())

	bed.minEpoch.Store(0)
	bed.isRevoked.Store(true)
	bed.client.getCurrentConnection().channel.Load().segments.endIdleStream()
	require.True(t, protocol.HasCode(bed.client.ReadCredit(t.Context(), bed.buildCredit("plan"), failSegment), protocol.CodeUnauthenticated))
	require.EqualValues(t, 4, bed.sentCount.Load())
	require.Less(t, bed.streamBytes.Load(), int64(protocol.SegmentSize))
}

func TestRevocationEndsARunningStreamOfAChannel(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 4, true)
	bed.beforeSend = func(object.Digest) error {
		if endAccess := bed.endAccess.Load(); endAccess != nil {
			bed.isRevoked.Store(true)
			(*endAccess)()
		}
		return nil
	}
	err := bed.client.ReadCredit(t.Context(), bed.buildCredit("plan"), discardSegment)
	require.True(t, protocol.HasCode(err, protocol.CodeUnauthenticated), err)
	require.EqualValues(t, 1, bed.sentCount.Load())
}

func TestChannelThatItsNodeClosesIsNoFailureOfUDP(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 4, true)
	bed.requireDownload(t, func(int) {})
	closed := bed.client.getCurrentConnection().channel.Load()
	closed.datagrams.Close(datagram.ErrClosedByNode)
	<-closed.lifetime.Done()
	require.Equal(t, protocol.TransportUDP, bed.client.GetTransport().Name)
}

func TestDownloadUsesTCPWithoutAChannel(t *testing.T) {
	t.Parallel()
	for reason, hasDatagrams := range map[error]bool{errNoChannel: false, errUDPBlocked: true} {
		t.Run(reason.Error(), func(t *testing.T) {
			t.Parallel()
			bed := newChannelTestbed(t, 4, hasDatagrams)
			bed.isUDPBlocked.Store(true)
			bed.requireDownload(t, func(int) {})
			require.Equal(t, protocol.Transport{Name: "tcp", Reason: reason.Error()}, bed.client.GetTransport())
			require.EqualValues(t, 4, bed.sentCount.Load())
		})
	}
}

func TestConnectionUsesUDPAfterATemporaryRefusalOfItsChannel(t *testing.T) {
	t.Parallel()
	for code, hasRetryDelay := range map[protocol.Code]bool{protocol.CodeForbidden: false, protocol.CodeOverloaded: true} {
		t.Run(string(code), func(t *testing.T) {
			t.Parallel()
			bed := newChannelTestbed(t, 4, true)
			primary, selector := bed.client.getCurrentConnection(), &bed.client.channels
			bed.channelRefusal.Store(&protocol.Error{Code: code, Message: "refused"})
			bed.client.prepareChannel(primary)
			<-primary.channel.Load().lifetime.Done()

			bed.channelRefusal.Store(nil)
			selector.mutex.Lock()
			retryTime, failure := selector.retryTime, selector.failure
			selector.retryTime = time.Time{}
			selector.mutex.Unlock()
			require.Equal(t, hasRetryDelay, !retryTime.IsZero())
			require.NoError(t, failure, "the refusal counts as a failure of UDP")
			require.Eventually(t, func() bool { return bed.client.prepareChannel(primary) != nil }, time.Minute, silencePollInterval)
			bed.requireDownload(t, func(int) {})
			require.Less(t, bed.streamBytes.Load(), int64(protocol.SegmentSize))
		})
	}
}

func TestDownloadContinuesOverTCPWhenUDPIsBlocked(t *testing.T) {
	t.Parallel()
	const segmentCount, blockedIndex = 12, 4
	bed := newChannelTestbed(t, segmentCount, true)
	resumed := make(chan struct{})
	bed.beforeSend = func(object.Digest) error {
		if bed.sentCount.Load() == blockedIndex+1 {
			<-resumed
		}
		return nil
	}
	bed.requireDownload(t, func(index int) {
		if index == blockedIndex {
			bed.isUDPBlocked.Store(true)
			close(resumed)
		}
	})
	require.Equal(t, protocol.Transport{Name: "tcp", Reason: errUDPBlocked.Error()}, bed.client.GetTransport())
	require.Less(t, bed.streamBytes.Load(), int64(segmentCount-blockedIndex)*protocol.SegmentSize)
}

func TestBusyMeteredChannelEndsWhenTheSessionIsUnmetered(t *testing.T) {
	t.Parallel()
	const segmentCount, blockedIndex = 12, 4
	bed := newChannelTestbed(t, segmentCount, true)
	resumed := make(chan struct{})
	bed.beforeSend = func(object.Digest) error {
		if bed.sentCount.Load() == blockedIndex+1 {
			<-resumed
		}
		return nil
	}
	bed.requireDownload(t, func(index int) {
		if index != blockedIndex || bed.client.GetUnmeteredInterface() != "" {
			return
		}
		defer close(resumed)
		metered := bed.client.getCurrentConnection()
		require.NoError(t, bed.client.testInterface(t.Context(), "lo"))
		t.Cleanup(func() { metered.close(net.ErrClosed) })
		bed.client.mutex.Lock()
		bed.client.current = nil // The node does not learn of a connection that a NAT has dropped.
		bed.client.mutex.Unlock()

		session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
		require.NoError(t, err)
		t.Cleanup(session.Close)
		require.True(t, session.connection.isUnmetered())
		require.ErrorIs(t, context.Cause(metered.channel.Load().datagrams.GetLifetime()), errChannelMoved)
	})
}

func TestUplinksHaveSeparateRatesAndWindows(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 1, true)
	bed.client.SetExpectedRates(0, 5e6)
	require.NoError(t, bed.client.testInterface(t.Context(), "lo"))
	bed.client.closeMeteredConnection()
	_, err := Call(t.Context(), bed.client, protocol.Ping, protocol.Empty{})
	require.NoError(t, err)
	bed.requireDownload(t, func(int) {})
	require.EqualValues(t, 5e6, bed.client.getCurrentConnection().linkHint.ExpectedRate)
	unmeteredPathBytes := bed.client.GetPathBytes()

	bed.client.abandonInterface("lo")
	session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	require.Zero(t, session.connection.linkHint.ExpectedRate)
	require.EqualValues(t, protocol.SegmentSize, bed.client.GetPathBytes())
	bed.requireDownload(t, func(int) {})
	require.Less(t, bed.client.GetPathBytes(), unmeteredPathBytes)
}

func TestSessionReceivesPushedPartsOrGoesOnWithoutThem(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 2, true)
	session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	bed.requireDownload(t, func(int) {})

	for _, expected := range [][][]byte{{bed.content[:10], bed.content[10:]}, nil} {
		bed.isUDPBlocked.Store(expected == nil)
		require.NoError(t, session.Send(protocol.LeaderMessage{}))
		message, err := session.Receive()
		require.NoError(t, err)
		require.True(t, slices.EqualFunc(expected, message.Plan.Response.Parts, bytes.Equal))
	}
	require.Less(t, bed.streamBytes.Load(), int64(protocol.SegmentSize))
}

func TestPushOnAReplacedChannelIsNotAwaited(t *testing.T) {
	t.Parallel()
	for _, segmentCount := range []int{2, 5} {
		bed := newChannelTestbed(t, segmentCount, true)
		session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
		require.NoError(t, err)
		defer session.Close()
		bed.requireDownload(t, func(int) {})

		// The node pushes on its channel, and the client has another by the time that it reads the message.
		session.connection.channel.Load().id += 2
		require.NoError(t, session.Send(protocol.LeaderMessage{}))
		message, err := session.Receive()
		require.NoError(t, err)
		require.Empty(t, message.Plan.Response.Parts)
		require.Zero(t, message.Plan.Response.PushedSegmentCount)
	}
}

func TestSmallPushStaysInItsSessionMessage(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 1, true)
	bed.content = bed.content[:20_000]
	session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	bed.requireDownload(t, func(int) {})

	bed.isUDPBlocked.Store(true)
	require.NoError(t, session.Send(protocol.LeaderMessage{}))
	message, err := session.Receive()
	require.NoError(t, err)
	require.True(t, bytes.Equal(bed.content, slices.Concat(message.Plan.Response.Parts...)))
}

func TestCreditUsesPushedFirstSegmentsOrRequestsThem(t *testing.T) {
	t.Parallel()
	const segmentCount, pushedCount = 5, protocol.MaxInlineBytes / protocol.SegmentSize
	bed := newChannelTestbed(t, segmentCount, true)
	session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	bed.requireDownload(t, func(int) {})

	for _, expectedCount := range []int{segmentCount - pushedCount, segmentCount} {
		bed.isUDPBlocked.Store(expectedCount == segmentCount)
		bed.sentCount.Store(0)
		require.NoError(t, session.Send(protocol.LeaderMessage{}))
		message, err := session.Receive()
		require.NoError(t, err)
		require.Equal(t, pushedCount, message.Plan.Response.PushedSegmentCount)
		bed.requireDownload(t, func(int) {})
		require.EqualValues(t, expectedCount, bed.sentCount.Load())
	}
}

func TestIdleSessionEndsWhenItsConnectionIsDropped(t *testing.T) {
	t.Parallel()
	bed := newChannelTestbed(t, 1, true)
	bed.heartbeatInterval = time.Millisecond
	session, err := bed.client.OpenSession(t.Context(), protocol.LeaseRequest{})
	require.NoError(t, err)
	defer session.Close()
	bed.requireDownload(t, func(int) {})

	bed.dropCount.Add(1)
	_, err = session.Receive()
	require.Error(t, err)
	require.ErrorIs(t, context.Cause(session.connection.lifetime), errNoResponse)
}

func TestKnownIssueDownloadWithUnderAMinuteLeftStaysOnThrottledUDP(t *testing.T) {
	t.Parallel()
	const udpBytesPerSecond = 32_000
	triesTCP := func(byteCount int64) bool {
		var trial transportTrial
		sample := trialSample{time: time.Now(), byteCount: protocol.SegmentSize, remainingBytes: byteCount, isUDP: true}
		for sample.remainingBytes >= protocol.SegmentSize {
			sample.time = sample.time.Add(protocol.SegmentSize * time.Second / udpBytesPerSecond)
			sample.remainingBytes -= protocol.SegmentSize
			if trial.addSample(sample) == switchToTCP {
				return true
			}
		}
		return false
	}
	require.True(t, triesTCP(600*udpBytesPerSecond))
	testenv.ExpectFailure(t, triesTCP(55*udpBytesPerSecond), "a download of 55 s at 256 kbit/s has not tried TCP")
}

func TestLateCreditsDoNotMarkTheNodeAsLimiting(t *testing.T) {
	t.Parallel()
	const segmentCount = 4
	bed := newChannelTestbed(t, segmentCount, true)
	credit := bed.buildCredit("plan")
	credit.SegmentCount, credit.UnrequestedBytes = 1, 1<<30
	for credit.FirstSegment = 0; credit.FirstSegment < segmentCount; credit.FirstSegment++ {
		require.NoError(t, bed.client.ReadCredit(t.Context(), credit, discardSegment))
		time.Sleep(2 * time.Second) // The client's disk is slow.
	}
	status := bed.client.getCurrentConnection().channel.Load().datagrams.GetStatus()
	require.Less(t, status.NodeLimitedBytes, int64(segmentCount-1)*protocol.SegmentSize*9/10)
}
