package client

import (
	"context"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/base/testenv"
)

// relay forwards TCP connections to a server, with faults.
type relay struct {
	address string
	// stallLock delays all data while it is locked.
	stallLock       sync.RWMutex
	connectionCount atomic.Int32
	// droppedCount is the number of first connections whose data is discarded.
	droppedCount atomic.Int32
}

func startRelay(t *testing.T, serverAddress string) *relay {
	listener := listenSilently(t, "127.0.0.1:0")
	r := &relay{address: listener.Addr().String()}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			index := r.connectionCount.Add(1) - 1
			if dialed, err := net.Dial("tcp", serverAddress); err == nil {
				go r.copyBytes(dialed, accepted, index)
				go r.copyBytes(accepted, dialed, index)
			}
		}
	}()
	return r
}

func (r *relay) copyBytes(destination net.Conn, source io.Reader, index int32) {
	defer destination.Close()
	for buffer := make([]byte, 32<<10); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		r.stallLock.RLock()
		if index >= r.droppedCount.Load() {
			_, _ = destination.Write(buffer[:count]) // The other direction reports a failure.
		}
		r.stallLock.RUnlock()
	}
}

// listenSilently returns a listener whose kernel completes TCP handshakes, like that of a paused node.
func listenSilently(t *testing.T, address string) net.Listener {
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func requireEcho(t *testing.T, client *Client, expected string) {
	t.Helper()
	actual, err := Call(t.Context(), client, echoRoute, expected)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func connectThroughRelay(t *testing.T) (*Client, *relay) {
	server := startServer(t, echoHandler, "127.0.0.1:0")
	link := startRelay(t, server.Listener.Addr().String())
	client := newTestClient(t, server, "https://"+link.address)
	requireEcho(t, client, "before")
	return client, link
}

func TestStalledLinkKeepsItsConnection(t *testing.T) {
	t.Parallel()
	client, link := connectThroughRelay(t)
	expected := client.current

	link.stallLock.Lock()
	time.AfterFunc(6*time.Second, link.stallLock.Unlock)
	requireEcho(t, client, "during")
	require.Same(t, expected, client.current)
}

func TestDroppedConnectionIsReplaced(t *testing.T) {
	t.Parallel()
	client, link := connectThroughRelay(t)
	dropped := client.current

	link.droppedCount.Store(link.connectionCount.Load())
	requireEcho(t, client, "after")
	require.NotErrorIs(t, context.Cause(dropped.lifetime), errPathSilent)
	require.ErrorIs(t, context.Cause(dropped.lifetime), errNoResponse)
}

func TestCallFailsAfterSilenceOnAllConnections(t *testing.T) {
	t.Parallel()
	client, link := connectThroughRelay(t)

	link.droppedCount.Store(1 << 20)
	_, err := Call(t.Context(), client, echoRoute, "after")
	require.ErrorContains(t, err, "no response on any connection")
}

func TestOneHostNameFailsOverFromSilentNode(t *testing.T) {
	t.Parallel()
	server := startServer(t, echoHandler, "127.0.0.1:0")
	_, port, _ := net.SplitHostPort(server.Listener.Addr().String())
	listenSilently(t, "127.0.0.2:"+port)
	listenSilently(t, "127.0.0.3:"+port)

	for range 5 {
		client := newTestClient(t, server, "https://example.com:"+port)
		client.endpoints.lookupHost = func(context.Context, string) ([]string, error) {
			return []string{"127.0.0.1", "127.0.0.2", "127.0.0.3"}, nil
		}
		requireEcho(t, client, "text")
		require.Zero(t, client.failedDialCount, "the dial waited for a timeout")
	}
}

func TestFailedLookupKeepsPreviousAddresses(t *testing.T) {
	t.Parallel()
	list := endpointList{endpoints: []*endpoint{{address: "registry.test:443", needsLookup: true}}}
	lookupErr := errors.New("no such host")
	for _, step := range []struct {
		addresses        []string
		err, expectedErr error
	}{{nil, lookupErr, lookupErr}, {[]string{"::1"}, nil, nil}, {nil, lookupErr, nil}} {
		list.lookupHost = func(context.Context, string) ([]string, error) { return step.addresses, step.err }
		list.endpoints[0].lookupTime = time.Time{}
		targets, err := list.listTargets(t.Context())
		require.ErrorIs(t, err, step.expectedErr)
		require.True(t, err != nil || targets[0].socketAddress == "[::1]:443", targets)
		testenv.WaitUntil(t, func() bool { _, isPending, _ := list.readTargets(); return !isPending })
	}
}

func TestTargetThatFailedForAnotherClientIsDialedLast(t *testing.T) {
	t.Parallel()
	failed, healthy := target{address: "failed", socketAddress: "failed"}, target{address: "healthy", socketAddress: "healthy"}
	failed.recordFailure()
	actual, err := (&endpointList{endpoints: []*endpoint{{targets: []target{failed, healthy}}}}).listTargets(t.Context())
	require.NoError(t, err)
	require.Equal(t, []target{healthy, failed}, actual)
}

func TestCallUsesConnectionOfPrepareFailover(t *testing.T) {
	t.Parallel()
	client := startClient(t, echoHandler, "https://"+listenSilently(t, "127.0.0.1:0").Addr().String())
	client.PrepareFailover()
	pending := client.pending
	client.PrepareFailover()
	requireEcho(t, client, "text")
	require.Same(t, pending.connection, client.current)
}

func TestUnusedConnectionIsClosed(t *testing.T) {
	t.Parallel()
	client := startClient(t, echoHandler)
	client.PrepareFailover()
	pending := client.pending
	<-pending.done
	require.NoError(t, pending.err)
	<-pending.connection.lifetime.Done()
	requireEcho(t, client, "text")
}

func TestProxyWithUnknownSchemeIsRefusedWithoutItsPassword(t *testing.T) {
	t.Parallel()
	proxy := &url.URL{Scheme: "ftp", User: url.UserPassword("user", "secret"), Host: "proxy.test"}
	_, err := New(Config{Endpoints: []string{"https://registry.test"}, SelectProxy: http.ProxyURL(proxy)})
	require.ErrorContains(t, err, "expected the scheme http")
	require.False(t, strings.Contains(err.Error(), "secret"))
}

func TestRetiredAuthorityIsRefusedAndForeignAuthorityIsKept(t *testing.T) {
	t.Parallel()
	retired, current, foreign, unknown := createAuthority(t), createAuthority(t), createAuthority(t), createAuthority(t)
	config := Config{Roots: newPool(retired, foreign), GetClusterRoots: func() (_, _ *x509.CertPool) { return newPool(current), newPool(retired, current) }}
	for certificate, expected := range map[*x509.Certificate]bool{retired: false, current: true, foreign: true, unknown: false} {
		require.Equal(t, expected, config.verifyChain([]*x509.Certificate{certificate}) == nil)
	}
}

func TestHeartbeatIntervalFollowsIdleTimeout(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ first, second, survived, expected time.Duration }{
		"closed after 50 s":        {50, 50, 0, 45},
		"dropped silently":         {90, 90, 0, 50},
		"stream closed after 100s": {100, 100, 75, 75},
		"unrelated restarts":       {20, 50, 0, 0},
		"failures during traffic":  {0, 0, 0, 0},
		"longer idle time is fine": {30, 30, 75, 0},
	} {
		var estimate idleTimeoutEstimate
		estimate.recordFailure(test.first*time.Second, test.survived*time.Second)
		estimate.recordFailure(test.second*time.Second, test.survived*time.Second)
		require.Equal(t, test.expected*time.Second, estimate.heartbeatInterval, name)
	}
}
