// Package client calls a Wisp registry over one HTTP/2 connection, and moves to another endpoint when that
// connection or its node fails.
package client

import (
	"cmp"
	"crypto/x509"
	"errors"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/base/notify"
)

const (
	defaultRetryTimeout = 20 * time.Second
	// Without Config.IsCommand, a Client that has never connected gives up after unreachableDialCount dials of all endpoints.
	unreachableDialCount = 2
)

// Config configures a Client.
type Config struct {
	// Endpoints are the https://host:port addresses of registry nodes. A host name may stand for several nodes. The
	// client dials no other address, except the proxy.
	Endpoints []string
	Token     string
	// Roots verifies the registry's certificate. Nil selects the system's roots.
	Roots *x509.CertPool
	// GetClusterRoots, unless nil, returns the cluster's current authorities and all that it has had, or nil if
	// it has never rotated them. A certificate from one of the latter needs one of the former, whatever Roots holds.
	GetClusterRoots func() (current, all *x509.CertPool)
	// VerifyNode, unless nil, refuses the valid certificate of a node that was removed.
	VerifyNode func(*x509.Certificate) error
	// RecordRevokedNodes, unless nil, receives the revoked key numbers that a core node states in a response.
	RecordRevokedNodes func(keyNumbers []int)
	// RemovalQueryTimeout, unless zero, is how long beyond their round trips the other endpoints may take to answer whether a node
	// was removed, before that node gets a request.
	RemovalQueryTimeout time.Duration
	// ProtectsAdminToken keeps Token from edges unless a core node attests that it is no admin token.
	ProtectsAdminToken bool
	// LoginIssuer, unless nil, applies that protection to a login instead, whose ID token or code an edge could exchange
	// itself. It is as protocol.CredentialQuery.Issuer.
	LoginIssuer *string
	// SelectProxy is as http.Transport.Proxy. Nil selects by HTTPS_PROXY and NO_PROXY.
	SelectProxy func(*http.Request) (*url.URL, error)
	// RetryTimeout is how long a call is retried after its first failure. Zero selects 20 seconds.
	RetryTimeout time.Duration
	// IsCommand means that a failed call is final. RetryTimeout then applies also if no endpoint has ever accepted a
	// connection, and begins again after an interrupted attempt. A site's robot instead starts offline, or lets another lead.
	IsCommand bool
	// PrepareSocket, unless nil, receives the descriptor of each new socket before any option is set.
	PrepareSocket func(descriptor int) error

	// edgeGuard and removalCheck are set by New. They may be nil.
	edgeGuard    *edgeGuard
	removalCheck *removalCheck
}

// Client is safe for concurrent use. It connects on the first call.
type Client struct {
	config    Config
	endpoints endpointList
	// meteredRate and unmeteredRate are the arguments of the latest SetExpectedRates.
	meteredRate, unmeteredRate atomic.Int64
	// pathSegmentCount is the latest protocol.SegmentFrame.PathSegmentCount since a channel was opened.
	pathSegmentCount atomic.Int64
	// streamDropTime, unless nil, is when a NAT last dropped an idle connection and kept its channel.
	streamDropTime atomic.Pointer[time.Time]
	channels       channelSelector
	stalls         stallDetector
	// needsInterfaceTest is set by RequestInterfaceTest.
	needsInterfaceTest atomic.Bool
	// unavailability has the refusals that have closed a connection since the latest successful call.
	unavailability notify.ProportionalBackoff
	standbyHistory standbyHistory

	mutex   sync.Mutex
	current *connection
	pending *pendingDial
	// path applies to the next dial.
	path            dialOptions
	idleTimeout     idleTimeoutEstimate
	failedDialCount int
	hasConnected    bool
	// failoverTime is when PrepareFailover last dialed.
	failoverTime time.Time
	// switchTimes has the latest success of replaceIdleConnection for each reason.
	switchTimes [switchReasonCount]time.Time
	// remainingBytes is the argument of the latest PrepareDownload.
	remainingBytes atomic.Int64
}

// New validates config and returns a Client. Each Client tries the endpoints in its own random order, which
// spreads the clients of a failed node over all others.
func New(config Config) (*Client, error) {
	client, err := newOrderedClient(config)
	if err == nil {
		endpoints := client.endpoints.endpoints
		rand.Shuffle(len(endpoints), func(a, b int) { endpoints[a], endpoints[b] = endpoints[b], endpoints[a] })
	}
	return client, err
}

func newOrderedClient(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no registry endpoint is configured")
	}
	config.RetryTimeout, config.edgeGuard = cmp.Or(config.RetryTimeout, defaultRetryTimeout), newEdgeGuard(config)
	if config.SelectProxy == nil {
		config.SelectProxy = http.ProxyFromEnvironment
	}

	client := &Client{endpoints: endpointList{lookupHost: net.DefaultResolver.LookupHost}, stalls: stallDetector{initialTimeout: stallTimeout}}
	if config.RemovalQueryTimeout > 0 {
		config.removalCheck = &removalCheck{endpoints: &client.endpoints}
	}
	client.config, client.path = config, dialOptions{config: config}
	for _, text := range config.Endpoints {
		parsed, err := parseEndpoint(text, config.SelectProxy)
		if err != nil {
			return nil, err
		}
		if config.PrepareSocket != nil && !parsed.needsLookup {
			parsed.targets[0].owner = client
		}
		client.endpoints.endpoints = append(client.endpoints.endpoints, parsed)
	}
	return client, nil
}

// Close closes the current connection. Running calls retry and later calls reconnect, so cancel them first.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeLocked(net.ErrClosed)
}

func (c *Client) closeLocked(cause error) {
	c.cancelDialLocked()
	c.channels.closeChannel()
	if c.current != nil {
		c.current.close(cause)
	}
}

// SetExpectedRates sets the bytes per second of the protocol.LinkHint for later connections. Zero keeps the previous rate.
func (c *Client) SetExpectedRates(meteredRate, unmeteredRate int64) {
	if meteredRate > 0 {
		c.meteredRate.Store(meteredRate)
	}
	if unmeteredRate > 0 {
		c.unmeteredRate.Store(unmeteredRate)
	}
}

func (c *Client) getExpectedRate(primary *connection) uint32 {
	rate := c.meteredRate.Load()
	if primary.isUnmetered() {
		rate = c.unmeteredRate.Load()
	}
	return uint32(min(rate, math.MaxUint32))
}

// isUnreachable reports whether every endpoint has failed repeatedly and none ever accepted a connection.
func (c *Client) isUnreachable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.config.IsCommand && !c.hasConnected && c.failedDialCount >= unreachableDialCount
}
