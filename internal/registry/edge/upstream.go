//nolint:staticcheck // net/http speaks HTTP/2 over TLS only with the application protocol h2.
package edge

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/registry/lease"
	"github.com/wisp-registry/wisp/internal/registry/metadata"
)

const (
	pingInterval, pingTimeout = time.Second, 4 * time.Second
	// silenceTimeout is between pingInterval and pollTimeout.
	silenceTimeout = 1500 * time.Millisecond
	dialTimeout    = 5 * time.Second
)

// trafficClass selects separate connections, so that a check never waits behind a part or an upload.
type trafficClass int

const (
	classControl trafficClass = iota
	classSessions
	classBulk
	trafficClassCount
)

// upstreamState is the result of the polls of a core node, in order of preference.
type upstreamState int

const (
	// upstreamHealthy has answered its latest poll.
	upstreamHealthy upstreamState = iota
	// upstreamSlow makes progress, but has not answered its latest poll. It keeps its requests until drainIfSlow ends them.
	upstreamSlow
	// upstreamSuspect is unpolled, or refuses as all do during an election. It keeps its requests.
	upstreamSuspect
	// upstreamFailed gets no request.
	upstreamFailed
)

var errNotPolled = errors.New("no poll has finished yet")

// upstream is an edge's view of one core node. It is safe for concurrent use.
type upstream struct {
	node       metadata.Node
	processID  string
	transports [trafficClassCount]*http2.Transport
	// stopPolls belongs to the coreSet.
	stopPolls context.CancelFunc
	// readTime is the time.Duration from creationTime to the latest arrival of data.
	creationTime time.Time
	readTime     atomic.Int64
	// roundCount is the number of running rounds of checks.
	roundCount          atomic.Int64
	segmentLimit        *segmentLimit
	hasHandshakeStalled atomic.Bool

	mutex  sync.Mutex
	health upstreamHealth
	// endLifetime ends health.lifetime.
	endLifetime context.CancelFunc
	// requests has the running results of withLifetime.
	requests [trafficClassCount]map[*context.CancelFunc]struct{}

	// connections is the set of the open *observedConnection values.
	connections sync.Map
}

type upstreamHealth struct {
	state upstreamState
	// err is nil exactly in upstreamHealthy.
	err error
	// answerTime is the start of the latest successful poll, and refusalTime the end of the first failed one since.
	answerTime, refusalTime time.Time
	// healthyTime is the start of the first successful poll since the last failed one.
	healthyTime time.Time
	// lifetime has ended exactly in upstreamFailed.
	lifetime context.Context
}

func newUpstream(node metadata.Node, config *tls.Config, processID lease.ProcessID, limit *segmentLimit) *upstream {
	config = config.Clone()
	config.NextProtos = []string{applicationProtocol}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if err := CheckCertificate(state.PeerCertificates[0], metadata.Topology{node}); err != nil {
			return fmt.Errorf("another machine than core node %s answers: %s", node.Name, err.Error()) // It is no refusal for a client.
		}
		return nil
	}

	created := &upstream{node: node, segmentLimit: limit, creationTime: time.Now(), processID: strconv.FormatUint(uint64(processID), 10), health: upstreamHealth{state: upstreamSuspect, err: errNotPolled}}
	created.health.lifetime, created.endLifetime = context.WithCancel(context.Background())
	for class := range created.transports {
		created.requests[class] = map[*context.CancelFunc]struct{}{}
		created.transports[class] = &http2.Transport{
			DialTLSContext: func(ctx context.Context, network, address string, _ *tls.Config) (net.Conn, error) {
				return created.dialNode(ctx, network, address, config)
			},
			DisableCompression: true, ReadIdleTimeout: pingInterval, PingTimeout: pingTimeout, IdleConnTimeout: time.Minute,
		}
	}
	return created
}

// dialNode returns a *tls.Conn, which HTTP/2 can close even if its peer reads nothing.
func (u *upstream) dialNode(ctx context.Context, network, address string, config *tls.Config) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	plain, err := (&net.Dialer{KeepAlive: -1, Control: u.configureSocket}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed it.
	}
	observed := &observedConnection{Conn: plain, core: u}
	observed.readTime.Store(int64(time.Since(u.creationTime)))
	u.connections.Store(observed, true)
	connection := tls.Client(observed, config)
	if err := connection.HandshakeContext(ctx); err != nil {
		_ = observed.Close() // Nothing was sent that matters.
		return nil, err
	}
	observed.isEstablished.Store(true)
	return connection, nil
}

// roundTripFunc implements http.RoundTripper.
type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// getTransport returns a transport that adds processHeader to the caller's own request.
func (u *upstream) getTransport(class trafficClass) http.RoundTripper {
	return roundTripFunc(func(request *http.Request) (*http.Response, error) {
		request.Header.Set(processHeader, u.processID)
		return u.transports[class].RoundTrip(request)
	})
}

func (u *upstream) getHealth() upstreamHealth {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.health
}

func (u *upstream) recordAnswer(pollTime time.Time) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	lifetime := u.health.lifetime
	if u.health.state == upstreamFailed {
		lifetime, u.endLifetime = context.WithCancel(context.Background())
	}
	if u.health.state != upstreamHealthy {
		u.health.healthyTime = pollTime
	}
	u.health = upstreamHealth{state: upstreamHealthy, answerTime: pollTime, healthyTime: u.health.healthyTime, lifetime: lifetime}
}

// recordFailure reports whether the node has just entered upstreamFailed. otherAnswerTime is the latest answerTime of
// all nodes: a refusal shows a fault of this one only if another has had a quorum since. protocol.CodeOverloaded shows none.
func (u *upstream) recordFailure(err error, otherAnswerTime time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.health.err = err; u.health.state == upstreamFailed {
		return false
	}
	if u.health.refusalTime.IsZero() {
		u.health.refusalTime = time.Now()
	}

	if protocol.HasCode(err, protocol.CodeOverloaded) {
		u.health.state = upstreamSlow
		return false
	}
	_, isRefusal := errors.AsType[*protocol.Error](err)
	if isRefusal && !otherAnswerTime.After(u.health.refusalTime) {
		u.health.state = upstreamSuspect
		return false
	}
	u.health.state = upstreamFailed
	u.endLifetime()
	// HTTP/2 ends a canceled stream only after it has written its reset, which waits for pingTimeout behind a full send buffer.
	for connection := range u.connections.Range {
		_ = connection.(*observedConnection).Conn.Close() // It fails only if the connection is closed.
	}
	return true
}

// closeConnections ends the requests to a node that is no longer used.
func (u *upstream) closeConnections() {
	u.recordFailure(net.ErrClosed, time.Time{})
	u.closeIdleConnections(classControl, classSessions, classBulk)
}

func (u *upstream) closeIdleConnections(classes ...trafficClass) {
	for _, class := range classes {
		u.transports[class].CloseIdleConnections()
	}
}
