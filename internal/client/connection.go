package client

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/notify"
	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

const (
	connectTimeout       = 3 * time.Second
	progressPollInterval = 200 * time.Millisecond
)

var errNoResponse = errors.New("no response")

// connection is one HTTP/2 connection with a watchdog. While a call is waiting, a connection that makes no
// progress is pinged and then closed, which distinguishes a slow request from a paused node or a silently
// dropped connection. An idle connection costs nothing.
type connection struct {
	address      string
	baseURL      string
	token        string
	socket       *net.TCPConn
	http         atomic.Pointer[http.ClientConn]
	timeoutScale time.Duration
	callCount    atomic.Int64
	callStarted  notify.Signal
	// owner is the Client whose current connection this has become, or nil.
	owner atomic.Pointer[Client]
	// needsParallelism reports that a response had transport.ParallelHeader.
	needsParallelism atomic.Bool
	// linkHint is constant, so that it costs one byte after its first use.
	linkHint string
	stripes  atomic.Pointer[stripeSet]
	// lifetime ends, with the reason as its cause, when close is called.
	lifetime context.Context
	close    context.CancelCauseFunc
}

func dialConnection(ctx context.Context, address string, config Config, timeoutScale int) (*connection, error) {
	dialer := net.Dialer{KeepAlive: -1, Timeout: connectTimeout * time.Duration(timeoutScale)}
	socket, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		if ctx.Err() == nil {
			recordEndpointFailure(address)
		}
		return nil, err
	}
	c := &connection{address: address, baseURL: "https://" + address, token: config.Token, socket: socket.(*net.TCPConn), timeoutScale: time.Duration(timeoutScale)}
	c.lifetime, c.close = context.WithCancelCause(context.Background())
	context.AfterFunc(c.lifetime, func() { _ = socket.Close() })
	go c.runWatchdog()
	defer c.beginCall()()

	if config.GetRoots != nil {
		config.Roots = config.GetRoots()
	}
	host, _, _ := net.SplitHostPort(address) // New joined the address.
	transport := transport.NewTransport(transport.RequirePeer(transport.NewTLSConfig(), config.Roots,
		func(leaf *x509.Certificate) error { return leaf.VerifyHostname(host) }))
	transport.DialContext = func(context.Context, string, string) (net.Conn, error) { return coalesceWrites(c.socket), nil }
	// A frame is delivered only when it is complete, so a larger one would delay its first segment.
	transport.HTTP2.MaxReadFrameSize = protocol.SegmentSize
	httpConnection, err := transport.NewClientConn(ctx, "https", address)
	if err != nil {
		c.close(err)
		return nil, context.Cause(c.lifetime)
	}
	c.http.Store(httpConnection)
	return c, nil
}

// RoundTrip implements http.RoundTripper.
func (c *connection) RoundTrip(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", "Bearer "+c.token)
	request.Header.Set("User-Agent", "wisp")
	if request.URL.Path == protocol.ReadPart.Path {
		request.Header.Set(transport.LinkHeader, c.linkHint)
	}
	response, err := c.http.Load().RoundTrip(request)
	if err == nil && response.Header.Get(transport.ParallelHeader) != "" {
		c.needsParallelism.Store(true)
	}
	return response, err
}

func (c *connection) isOpen() bool {
	if err := c.http.Load().Err(); err != nil {
		c.close(err)
	}
	return c.lifetime.Err() == nil
}

// beginCall activates the watchdog until the returned function is called.
func (c *connection) beginCall() (endCall func()) {
	c.callCount.Add(1)
	c.callStarted.Broadcast()
	return func() { c.callCount.Add(-1) }
}

// handleFailure closes the connection if err shows that its node cannot serve, and returns the best
// description of the failure.
func (c *connection) handleFailure(err error) error {
	if _, isRefusal := findRefusal(err); !isRefusal && c.lifetime.Err() != nil {
		return fmt.Errorf("connection to %s: %w", c.baseURL, &closedError{context.Cause(c.lifetime)})
	}
	// A node that is shutting down keeps the connection open but accepts no stream.
	if protocol.HasCode(err, protocol.CodeUnavailable) || protocol.HasCode(err, protocol.CodeInternal) || c.http.Load().Available() == 0 {
		c.close(err)
	}
	return err
}

// closedError describes why a connection was closed without wrapping that cause, which belongs to another call.
type closedError struct{ cause error }

func (e *closedError) Error() string { return "closed: " + e.cause.Error() }

func (c *connection) runWatchdog() {
	for c.callStarted.WaitUntil(c.lifetime, func() bool { return c.callCount.Load() > 0 }) == nil {
		if err := c.watchCalls(); err != nil {
			c.close(err)
			return
		}
	}
}

// watchCalls returns nil when no call is waiting, and an error when the connection is dead.
func (c *connection) watchCalls() error {
	lastProgress, _, _ := c.readProgress() // The next call reports a failure.
	var idleTime time.Duration             // Counted in polls, so that a pause of this process is not taken for silence.
	hasPinged := false
	for c.callCount.Load() > 0 {
		if err := notify.Sleep(c.lifetime, progressPollInterval); err != nil {
			return err
		}
		progress, roundTripTime, err := c.readProgress()
		if err != nil {
			return err
		}
		// The registry sends one response at a time, so silence is weak evidence while other stripes receive data.
		if c.shareProgress(progress != lastProgress) && !hasPinged {
			idleTime += progressPollInterval / 8
		} else {
			idleTime += progressPollInterval
		}
		switch {
		case progress != lastProgress:
			lastProgress, idleTime, hasPinged = progress, 0, false
		case idleTime > (2500*time.Millisecond+5*roundTripTime/2)*c.timeoutScale:
			recordEndpointFailure(c.address)
			return fmt.Errorf("%w for %s", errNoResponse, idleTime)
		case idleTime > (time.Second+roundTripTime/2)*c.timeoutScale && !hasPinged && c.http.Load() != nil:
			hasPinged = true
			go c.sendPing()
		case idleTime > (time.Second+2*roundTripTime)*c.timeoutScale && transport.IsUplink(c.socket):
			// The reply is overdue. The handshakes of the next connection overlap with the rest of the timeout.
			if owner := c.owner.Load(); owner != nil {
				owner.dialStandby(c.getStripes() != nil)
			}
		}
	}
	return nil
}

// sendPing ignores the result: the watchdog counts any reply as progress.
func (c *connection) sendPing() {
	_, _ = protocol.Ping.Invoke(c.lifetime, c, c.baseURL, protocol.Empty{})
}

// readProgress returns a number that changes when data arrives or an upload advances. The kernel's counters
// include out-of-order segments, so loss recovery on a slow link is not mistaken for silence.
func (c *connection) readProgress() (progress uint64, roundTripTime time.Duration, err error) {
	info, err := transport.ReadTCPInfo(c.socket)
	if err != nil {
		return 0, 0, err
	}
	// The kernel of a paused node acknowledges a ping, so only whole 4 KiB units of upload count.
	return uint64(info.Data_segs_in) + info.Bytes_acked>>12, time.Duration(info.Rtt) * time.Microsecond, nil
}
