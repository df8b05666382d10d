// Package client calls a Wisp registry over one HTTP/2 connection, and moves to another endpoint when that
// connection or its node fails.
package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/url"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wisp-registry/wisp/internal/transport"
	"golang.org/x/sync/singleflight"
)

const defaultRetryTimeout = 20 * time.Second

// Config configures a Client.
type Config struct {
	// Endpoints are the https://host:port addresses of registry nodes. The client dials no other address.
	Endpoints []string
	Token     string
	// Roots verifies the registry's certificate. Nil selects the system's roots.
	Roots *x509.CertPool
	// GetRoots, unless nil, replaces Roots at each dial.
	GetRoots func() *x509.CertPool
	// RetryTimeout is how long a call is retried after its first failure. Zero selects 20 seconds.
	RetryTimeout time.Duration
}

// Client is safe for concurrent use. It connects on the first call.
type Client struct {
	config       Config
	addresses    []string
	dials        singleflight.Group
	expectedRate atomic.Int64

	mutex   sync.Mutex
	current *connection
	standby *standbyDial
	// addressIndex selects the endpoint of the latest dial.
	addressIndex int
	// dialCount counts the dials since the last response.
	dialCount    int
	hasConnected bool
	// remainingBytes is the argument of the latest PrepareDownload.
	remainingBytes int64
}

// New validates config and returns a Client. Each Client tries the endpoints in its own random order, which
// spreads the clients of a failed node over all others.
func New(config Config) (*Client, error) {
	client, err := newOrderedClient(config)
	if err == nil {
		rand.Shuffle(len(client.addresses), sort.StringSlice(client.addresses).Swap)
	}
	return client, err
}

func newOrderedClient(config Config) (*Client, error) {
	if len(config.Endpoints) == 0 {
		return nil, errors.New("no registry endpoint is configured")
	}
	config.RetryTimeout = cmp.Or(config.RetryTimeout, defaultRetryTimeout)
	client := &Client{config: config, addressIndex: len(config.Endpoints) - 1}
	for _, endpoint := range config.Endpoints {
		parsed, err := url.Parse(strings.TrimSpace(endpoint))
		if err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" {
			return nil, fmt.Errorf("invalid registry endpoint %q: expected https://host:port", endpoint)
		}
		client.addresses = append(client.addresses, net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")))
	}
	return client, nil
}

// Close closes the current connection. Running calls retry and later calls reconnect, so cancel them first.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closeStandbyLocked()
	if c.current != nil {
		c.current.close(net.ErrClosed)
	}
}

// SetExpectedRate sets the rate of the transport.LinkHint for later connections.
func (c *Client) SetExpectedRate(bytesPerSecond int64) { c.expectedRate.Store(bytesPerSecond) }

// getConnection returns the open connection, or dials the next endpoint. Concurrent callers share one dial.
func (c *Client) getConnection(ctx context.Context) (*connection, error) {
	result := c.dials.DoChan("", func() (any, error) { return c.reuseOrDial(context.WithoutCancel(ctx)) })
	select {
	case dial := <-result:
		current, _ := dial.Val.(*connection)
		return current, dial.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *Client) reuseOrDial(ctx context.Context) (*connection, error) {
	c.mutex.Lock()
	if current := c.current; current != nil && current.isOpen() {
		c.mutex.Unlock()
		return current, nil
	}
	c.mutex.Unlock()
	result, isStandby := c.takeStandby()
	if addressIndex, timeoutScale := c.countDial(); !isStandby {
		result = c.dialEndpoint(ctx, addressIndex, timeoutScale)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if result.err != nil {
		// An overloaded node accepts a connection long before it answers the handshake.
		c.hasConnected = c.hasConnected || errors.Is(result.err, errNoResponse)
		return nil, result.err
	}
	dialed := result.connection
	c.addressIndex = result.addressIndex
	dialed.owner.Store(c)
	dialed.linkHint = transport.LinkHint{ExpectedRate: uint64(c.expectedRate.Load()), GroupID: strconv.FormatUint(rand.Uint64(), 36)}.String()
	if result.needsStripes && transport.IsUplink(dialed.socket) {
		// A download resumes: the handshakes overlap with the registry's probe, and the initial windows replace slow start.
		dialed.stripes.Store(newStripeSet(dialed, c.config))
	}
	c.current, c.hasConnected = dialed, true
	return dialed, nil
}

// countDial advances to the next endpoint.
func (c *Client) countDial() (addressIndex, timeoutScale int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addressIndex = selectEndpoint(c.addresses, c.addressIndex, c.dialCount == 0 && !c.hasConnected)
	timeoutScale = c.computeTimeoutScaleLocked()
	c.dialCount++
	return c.addressIndex, timeoutScale
}

// computeTimeoutScaleLocked grows once every endpoint has timed out: the cause is then more likely a congested link
// than the nodes.
func (c *Client) computeTimeoutScaleLocked() int { return 1 << min(c.dialCount/len(c.addresses), 3) }

type dialResult struct {
	connection   *connection
	addressIndex int
	// needsStripes reports that the connection resumes a download.
	needsStripes bool
	err          error
}

func (r dialResult) closeConnection() {
	if r.connection != nil {
		r.connection.close(net.ErrClosed)
	}
}

func (c *Client) dialEndpoint(ctx context.Context, addressIndex, timeoutScale int) dialResult {
	dialed, err := dialConnection(ctx, c.addresses[addressIndex], c.config, timeoutScale)
	if err != nil {
		return dialResult{err: fmt.Errorf("connect to %s: %w", c.addresses[addressIndex], err)}
	}
	return dialResult{connection: dialed, addressIndex: addressIndex}
}

func (c *Client) recordResponse() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.dialCount = 0
}

// isUnreachable reports whether every endpoint failed twice and none ever accepted a connection.
func (c *Client) isUnreachable() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.hasConnected && c.dialCount >= 2*len(c.addresses)
}
