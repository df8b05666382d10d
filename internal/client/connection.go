package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

// connection is one HTTP/2 connection with a watchdog. An idle connection costs nothing.
type connection struct {
	options  dialOptions
	target   target
	baseURL  string
	socket   *net.TCPConn
	wire     net.Conn
	tlsState *tls.ConnectionState
	dialTime time.Time
	http     *http.ClientConn
	// minLatency is the shortest time.Duration of the handshake or until a response. Unlike the kernel's round
	// trip, it includes the path beyond a proxy.
	minLatency  atomic.Int64
	callCount   atomic.Int64
	callStarted notify.Signal
	// suspicionCount is positive while another node has reported the failure of this one, and a ping is unanswered.
	suspicionCount atomic.Int32
	// activeTime is when the latest call ended or a session message arrived.
	activeTime atomic.Pointer[time.Time]
	// owner is the Client whose current connection this has become, or nil.
	owner atomic.Pointer[Client]
	// acceptsSlowNode reports that the client has returned to a slow target, so it has no better one.
	acceptsSlowNode bool
	// balancedNode is the protocol.BalancedNodeHeader of the latest session or, without one, of the alerts. It may be nil.
	balancedNode atomic.Pointer[string]
	// placement is that of the latest session or stream of alerts. It may be nil.
	placement        atomic.Pointer[placement]
	placementChanged notify.Signal
	// isStandby is dialOptions.isStandby, which options lacks because further dials copy those. isPromoted is set
	// once the connection has replaced that of a session.
	isStandby  bool
	isPromoted atomic.Bool
	// needsParallelism reports that a response had transport.ParallelHeader.
	needsParallelism atomic.Bool
	// striping is the latest protocol.Striping of this connection or its stripes.
	striping atomic.Uint32
	linkHint protocol.LinkHint
	segments *streamSource
	stripes  atomic.Pointer[stripeSet]
	// channel is the latest datagram channel, or nil. channelRefusal, unless nil, is why the node has none.
	channel        atomic.Pointer[channel]
	channelRefusal atomic.Pointer[error]
	// idlePingCount is the part of callCount that tests an idle session.
	idlePingCount atomic.Int64
	// lifetime ends, with the reason as its cause, when close is called.
	lifetime context.Context
	close    context.CancelCauseFunc
}

func newConnection(options dialOptions, dialed dialedSocket, httpConnection *http.ClientConn, handshakeTime time.Duration) *connection {
	c := &connection{options: options, target: dialed.target, baseURL: "https://" + dialed.target.address, socket: dialed.socket, wire: dialed.wire, http: httpConnection}
	c.isStandby, c.options.isStandby = options.isStandby, false
	c.tlsState, c.dialTime = dialed.tlsState, time.Now()
	c.segments = newStreamSource(c.openStream)
	c.acceptsSlowNode = dialed.target.isSlow()
	c.minLatency.Store(int64(handshakeTime))
	c.activeTime.Store(new(time.Now()))
	c.lifetime, c.close = context.WithCancelCause(context.Background())
	context.AfterFunc(c.lifetime, func() { _ = c.socket.Close() })
	go c.runWatchdog()
	return c
}

// RoundTrip implements http.RoundTripper.
func (c *connection) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.options.config.Token)
	request.Header.Set("User-Agent", protocol.UserAgent)
	if c.isUnmetered() {
		request.Header.Set(protocol.UnmeteredHeader, "1")
	}
	if c.acceptsSlowNode {
		request.Header.Set(protocol.SlowNodeHeader, "1")
	}
	if request.URL.Path == protocol.OpenSession.Path {
		transport.RequestHeartbeats(request.Header, c.options.heartbeatInterval)
	}

	startTime := time.Now()
	response, err := c.sendCheckedRequest(request)
	if err != nil {
		return nil, err
	}
	c.minLatency.Store(min(c.minLatency.Load(), int64(time.Since(startTime))))
	if response.Header.Get(transport.ParallelHeader) != "" {
		c.needsParallelism.Store(true)
	}
	if node := response.Header.Get(protocol.BalancedNodeHeader); node != "" && (request.URL.Path == protocol.OpenSession.Path || c.balancedNode.Load() == nil) {
		c.balancedNode.Store(&node)
	}
	if path := request.URL.Path; response.StatusCode == http.StatusOK && (path == protocol.OpenSession.Path || path == protocol.WatchNodes.Path) {
		c.recordPlacement(response.Header)
	}
	if response.Header.Get(protocol.SlowNodeHeader) != "" {
		c.target.recordSlowness()
	}
	return response, nil
}

// getMinRoundTrip returns the round-trip time to the registry without queueing.
func (c *connection) getMinRoundTrip() time.Duration {
	if roundTrip := transport.ReadMinRoundTrip(c.socket); roundTrip >= transport.MinUplinkRoundTrip {
		return roundTrip
	}
	return time.Duration(c.minLatency.Load())
}

// getRoundTrip returns the current round-trip time to the registry.
func (c *connection) getRoundTrip() time.Duration {
	info, err := transport.ReadTCPInfo(c.socket)
	if err != nil {
		return 0
	}
	return max(time.Duration(info.Rtt)*time.Microsecond, c.getMinRoundTrip())
}

func (c *connection) isUplink() bool { return c.getMinRoundTrip() >= transport.MinUplinkRoundTrip }

// mayExceedPathMTU reports whether an MTU black hole would explain the silence of c: no full-sized packet has ever
// arrived, or a large one is unacknowledged.
func (c *connection) mayExceedPathMTU() bool {
	info, err := transport.ReadTCPInfo(c.socket)
	return err == nil && (info.Rcv_mss < min(info.Advmss, info.Snd_mss, 1400) || info.Bytes_sent-info.Bytes_retrans > info.Bytes_acked+transport.SafeSegmentSize)
}

func (c *connection) isOpen() bool {
	if err := c.http.Err(); err != nil {
		c.close(err)
	}
	return c.lifetime.Err() == nil
}

// beginCall activates the watchdog until the returned function is called.
func (c *connection) beginCall() (endCall func()) {
	c.callCount.Add(1)
	c.callStarted.Broadcast()
	return func() {
		c.activeTime.Store(new(time.Now()))
		c.callCount.Add(-1)
	}
}

// handleFailure closes the connection if err shows that its node cannot serve, and returns the best
// description of the failure.
func (c *connection) handleFailure(err error) error {
	if _, isRefusal := findRefusal(err); !isRefusal && c.lifetime.Err() != nil {
		return fmt.Errorf("connection to %s: %w", c.target, &closedError{context.Cause(c.lifetime)})
	}
	// A node that is shutting down keeps the connection open but accepts no stream.
	if protocol.HasCode(err, protocol.CodeUnavailable) || protocol.HasCode(err, protocol.CodeInternal) || c.http.Available() == 0 {
		c.target.recordRefusal(time.Now())
		c.close(err)
	}
	return err
}

// closedError describes why a connection was closed without wrapping that cause, which belongs to another call.
type closedError struct{ cause error }

func (e *closedError) Error() string { return "closed: " + e.cause.Error() }

// sendPing ignores the result: the watchdog counts any reply as progress.
func (c *connection) sendPing() {
	_, _ = protocol.Ping.Invoke(c.lifetime, c, c.baseURL, protocol.Empty{})
}
