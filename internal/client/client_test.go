package client

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wisp-registry/wisp/internal/protocol"
	"github.com/wisp-registry/wisp/internal/transport"
)

var echoRoute = protocol.NewRoute[string, string]("echo", protocol.ScopePull)

var echoHandler = echoRoute.NewHandler(func(_ context.Context, text string) (string, error) { return text, nil })

// createCertificate returns a self-signed certificate for example.com and ips.
func createCertificate(t *testing.T, ips ...net.IP) tls.Certificate {
	publicKey, key, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: rand.Text()}, DNSNames: []string{"example.com"}, IPAddresses: ips,
		IsCA: true, BasicConstraintsValid: true, NotBefore: time.Now(), NotAfter: time.Now().Add(time.Hour),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}
}

func createAuthority(t *testing.T) *x509.Certificate { return createCertificate(t).Leaf }

func newPool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// startServer serves handler with the settings of a registry node.
func startServer(t *testing.T, handler http.Handler, address string) *httptest.Server {
	listener, err := transport.Listen(t.Context(), address)
	require.NoError(t, err)
	tlsConfig := transport.NewTLSConfig(createCertificate(t, listener.Addr().(*net.TCPAddr).IP))
	server := &httptest.Server{Listener: listener, Config: transport.NewServer(handler, nil), TLS: tlsConfig, EnableHTTP2: true}
	server.StartTLS()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server
}

func newTestClient(t *testing.T, server *httptest.Server, endpoints ...string) *Client {
	client, err := newOrderedClient(Config{Endpoints: endpoints, Roots: newPool(server.Certificate())})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// startClient returns a client that tries otherEndpoints first, and then a server with handler.
func startClient(t *testing.T, handler http.Handler, otherEndpoints ...string) *Client {
	server := startServer(t, handler, "127.0.0.1:0")
	return newTestClient(t, server, append(otherEndpoints, server.URL)...)
}

func TestClientsOfOneNodeFailOverToDifferentNodes(t *testing.T) {
	t.Parallel()
	actual := map[[2]string]bool{}
	for range 1000 {
		client, err := New(Config{Endpoints: []string{"https://127.0.0.1:1", "https://127.0.0.1:2", "https://127.0.0.1:3"}})
		require.NoError(t, err)
		actual[[2]string{client.endpoints.endpoints[0].address, client.endpoints.endpoints[1].address}] = true
	}
	require.Len(t, actual, 6)
}

func TestCallLeavesClosedAndSilentEndpoints(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	actual, err := Call(t.Context(), startClient(t, echoHandler, "https://127.0.0.1:1", "https://"+silent.Addr().String()), echoRoute, "text")
	require.NoError(t, err)
	require.Equal(t, "text", actual)
}

func TestCallReportsUnreachableRegistry(t *testing.T) {
	t.Parallel()
	client, err := New(Config{Endpoints: []string{"https://127.0.0.1:1"}})
	require.NoError(t, err)
	_, err = Call(t.Context(), client, echoRoute, "text")
	require.ErrorContains(t, err, "registry is unreachable at https://127.0.0.1:1")
}

func TestCallReportsRefusalIfLastAttemptGetsNoAnswer(t *testing.T) {
	t.Parallel()
	var hasRefused atomic.Bool
	client := startClient(t, echoRoute.NewHandler(func(context.Context, string) (string, error) {
		if hasRefused.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		return "", protocol.Errorf(protocol.CodeUnavailable, "no quorum")
	}))
	client.config.RetryTimeout = 5 * time.Second
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.ErrorContains(t, err, "registry is unavailable: no quorum")
}

func TestCallRefusesUntrustedCertificate(t *testing.T) {
	t.Parallel()
	client := startClient(t, echoHandler)
	client.path.config.Roots = x509.NewCertPool()
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.ErrorContains(t, err, "unknown authority")
}

func TestCallWaitsForRetryAfterAndStopsAtRefusal(t *testing.T) {
	t.Parallel()
	var callCount atomic.Int32
	client := startClient(t, echoRoute.NewHandler(func(context.Context, string) (string, error) {
		if callCount.Add(1) == 1 {
			return "", &protocol.Error{Code: protocol.CodeOverloaded, RetryAfter: time.Second}
		}
		return "", protocol.Errorf(protocol.CodeForbidden, "refused")
	}))
	startTime := time.Now()
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.True(t, protocol.HasCode(err, protocol.CodeForbidden), err)
	require.GreaterOrEqual(t, time.Since(startTime), time.Second)
	require.EqualValues(t, 2, callCount.Load())
}

func TestRetryAfterDoesNotCountTowardRetryTimeout(t *testing.T) {
	t.Parallel()
	failures := make(chan error, 2)
	failures <- &protocol.Error{Code: protocol.CodeOverloaded, RetryAfter: 10 * time.Second}
	failures <- protocol.Errorf(protocol.CodeUnavailable, "no quorum")
	close(failures)
	client := startClient(t, echoRoute.NewHandler(func(context.Context, string) (string, error) { return "", <-failures }))
	client.config.RetryTimeout = 10 * time.Second
	_, err := Call(t.Context(), client, echoRoute, "text")
	require.NoError(t, err)
}

func TestEndpointWithSlowHandshakesIsNotUnreachable(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	client, err := New(Config{Endpoints: []string{"https://" + silent.Addr().String()}})
	require.NoError(t, err)
	for range 2 {
		_, err := client.getConnection(t.Context())
		require.Error(t, err)
	}
	require.False(t, client.isUnreachable())
}
